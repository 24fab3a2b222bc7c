//! Has workers count the rows in each block of the files that a commit compares.
//!
//! A count outlasts the request that began it, so each try of a commit gets further than the last.

use std::collections::HashMap;
use std::time::Duration;

use futures::FutureExt;
use itertools::Itertools;
use moka::future::Cache;
use rebundle_catalog_core::{Lookup, Sighting};
use rebundle_model::RunId;
use rebundle_model::inspection::CountRows;
use rebundle_model::job::DataFile;

use crate::file_checks::Look;
use crate::inspector::{Inspector, batches};
use crate::reading::Reading;

/// Over 100 MB of counts, and several full requests.
const MAX_KEPT: u64 = 60_000;
const KEPT_FOR: Duration = Duration::from_mins(10);

pub struct RowCounter {
    inspector: Inspector,
    /// By the file's key.
    begun: Cache<String, Look>,
}

impl RowCounter {
    pub fn new(inspector: Inspector) -> Self {
        Self {
            inspector,
            begun: Cache::builder().max_capacity(MAX_KEPT).time_to_idle(KEPT_FOR).build(),
        }
    }

    /// One look for each of those `lookups` that ask for a count, in order.
    pub async fn looks(&self, lookups: &[Lookup]) -> Vec<Look> {
        let wanted = Vec::from_iter(
            lookups.iter().filter_map(|it| Some(((&it.job.run, it.count_by.as_ref()?), &it.file))),
        );
        let (mut counts, mut new) = (HashMap::new(), Vec::new());
        for &(group, file) in &wanted {
            match self.begun.get(&file.key).await {
                Some(count) => _ = counts.insert(file.key.clone(), count),
                None => new.push((group, file.clone())),
            }
        }
        for ((run, column), files) in new.into_iter().into_group_map() {
            for batch in batches(files, |it| it.bytes) {
                for (key, count) in self.begin(run, column, batch) {
                    self.begun.insert(key.clone(), count.clone()).await;
                    counts.insert(key, count);
                }
            }
        }
        wanted.iter().map(|(_, file)| counts[&file.key].clone()).collect()
    }

    /// For a count that has failed.
    pub async fn forget(&self, key: &str) {
        self.begun.invalidate(key).await;
    }

    fn begin(&self, run: &RunId, block_column: &str, files: Vec<DataFile>) -> Vec<(String, Look)> {
        let (keys, column) =
            (files.iter().map(|it| it.key.clone()).collect_vec(), block_column.to_owned());
        let question =
            move |files, patience| CountRows { files, block_column: column.clone(), patience };
        let reading = Reading::new(&self.inspector, run, files, question);
        let count = |key: String| {
            let (reading, subject) = (reading.clone(), key.clone());
            let count = tokio::spawn(async move {
                match reading.of(&subject).await {
                    Ok(counts) => counts.map_or(Sighting::NotFound, Sighting::Counted),
                    Err(sighting) => sighting,
                }
            });
            (key, count.map(|it| it.unwrap_or(Sighting::StoreError)).boxed().shared())
        };
        keys.into_iter().map(count).collect()
    }
}
