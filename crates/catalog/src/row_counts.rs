//! Has workers count the rows in each block of the files that a commit compares.
//!
//! A count outlasts the request that began it, so each try of a commit gets further than the last.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use itertools::Itertools;
use moka::future::Cache;
use rebundle_catalog_core::{Lookup, Sighting};
use rebundle_model::inspection::CountRows;
use rebundle_model::inspection_link::Asker;
use rebundle_model::job::DataFile;
use tokio::time::{Instant, timeout_at};

use crate::inspector::{Inspector, batches};

/// Over 100 MB of counts, and several full requests.
const MAX_KEPT: u64 = 60_000;
const KEPT_FOR: Duration = Duration::from_mins(10);

type Count = Shared<BoxFuture<'static, Sighting>>;

pub struct RowCounter {
    inspector: Inspector,
    /// By the file's key.
    begun: Cache<String, Count>,
}

impl RowCounter {
    pub fn new(inspector: Inspector) -> Self {
        Self {
            inspector,
            begun: Cache::builder().max_capacity(MAX_KEPT).time_to_idle(KEPT_FOR).build(),
        }
    }

    /// One sighting for each of those `lookups` that ask for a count, in order.
    pub async fn for_commits(&self, lookups: &[Lookup], deadline: Instant) -> Vec<Sighting> {
        let wanted =
            Vec::from_iter(lookups.iter().filter_map(|it| Some((it.count_by.as_ref()?, &it.file))));
        let (mut counts, mut new) = (HashMap::new(), Vec::new());
        for &(column, file) in &wanted {
            match self.begun.get(&file.key).await {
                Some(count) => _ = counts.insert(file.key.clone(), count),
                None => new.push((column, file.clone())),
            }
        }
        for (column, files) in new.into_iter().into_group_map() {
            for batch in batches(files, |it| it.bytes) {
                for (key, count) in self.begin(column, batch) {
                    self.begun.insert(key.clone(), count.clone()).await;
                    counts.insert(key, count);
                }
            }
        }
        let mut sightings = Vec::new();
        for (_, DataFile { key, .. }) in wanted {
            let found = timeout_at(deadline, counts[key].clone()).await;
            if found.as_ref().is_ok_and(|it| !matches!(it, Sighting::Counted(_))) {
                self.begun.invalidate(key).await;
            }
            sightings.push(found.unwrap_or(Sighting::StoreError));
        }
        sightings
    }

    fn begin(&self, block_column: &str, files: Vec<DataFile>) -> Vec<(String, Count)> {
        let keys = files.iter().map(|it| it.key.clone()).collect_vec();
        let (inspector, question) =
            (self.inspector.clone(), CountRows { files, block_column: block_column.into() });
        let asked = tokio::spawn(async move { inspector.ask(Asker::Commits, question).await });
        let facts = asked.map(|it| Some(Arc::new(it.ok()?.ok()?))).shared();
        let count = |(place, key): (usize, String)| {
            let sighting = facts.clone().map(move |facts| match facts {
                Some(facts) => facts[place].clone().map_or(Sighting::NotFound, Sighting::Counted),
                None => Sighting::StoreError,
            });
            (key, sighting.boxed().shared())
        };
        keys.into_iter().enumerate().map(count).collect()
    }
}
