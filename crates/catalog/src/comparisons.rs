//! Has workers compare the rows that a commit would replace with its own.
//!
//! A comparison outlasts the request that began it, so each try of a commit gets further than the last.

use std::collections::HashMap;
use std::time::Duration;

use futures::FutureExt;
use itertools::Itertools;
use moka::future::Cache;
use rebundle_catalog_core::erasure::Comparison;
use rebundle_catalog_core::{Lookup, Result, Sighting};
use rebundle_model::inspection::{CompareRows, Difference, Sides};
use rebundle_model::inspection_link::Asker;
use rebundle_model::{RunId, TableName};

use crate::Shared;
use crate::file_checks::Look;
use crate::inspector::{Inspector, batches};
use crate::reading::Reading;

/// More than the bundles of a chain's history, so that a trial's answers last until its commits.
const MAX_KEPT: u64 = 60_000;
const KEPT_FOR: Duration = Duration::from_mins(10);

/// So many of a publish are compared before a refusal can end the work.
const BUNDLES_AT_ONCE: usize = 2048;

/// What a publish has found so far, by [`Sides::key`].
pub type Compared = HashMap<String, Difference>;

/// Refuses to publish a `new` table that lacks rows of the old one.
pub async fn refuse_losses(
    shared: &Shared,
    asker: Asker,
    new: &TableName,
    comparisons: &[Comparison],
    found: &mut Compared,
) -> Result<()> {
    for comparisons in comparisons.chunks(BUNDLES_AT_ONCE) {
        let sides = comparisons.iter().filter(|it| !found.contains_key(&it.sides.key));
        let sides = sides.map(|it| Sides::clone(&it.sides)).collect();
        let question = |bundles| CompareRows { bundles, patience: None };
        let asked = shared.inspector.ask_in_batches(asker.clone(), sides, Sides::bytes, question);
        found.extend(asked.await?);
        let refusal =
            comparisons.iter().find_map(|it| it.publish_refusal(new, &found[&it.sides.key]));
        refusal.map_or(Ok(()), Err)?;
    }
    Ok(())
}

pub struct Comparer {
    inspector: Inspector,
    /// By [`Sides::key`].
    begun: Cache<String, Look>,
}

impl Comparer {
    pub fn new(inspector: Inspector) -> Self {
        Self {
            inspector,
            begun: Cache::builder().max_capacity(MAX_KEPT).time_to_idle(KEPT_FOR).build(),
        }
    }

    /// One look for each of those `lookups` that ask for a comparison, in order.
    pub async fn looks(&self, lookups: &[Lookup]) -> Vec<Look> {
        let wanted = Vec::from_iter(
            lookups.iter().filter_map(|it| Some((&it.job.run, it.sides.as_deref()?))),
        );
        let (mut looks, mut new) = (HashMap::new(), Vec::new());
        for &(run, sides) in &wanted {
            match self.begun.get(&sides.key).await {
                Some(look) => _ = looks.insert(sides.key.clone(), look),
                None => new.push((run, sides.clone())),
            }
        }
        for (run, sides) in new.into_iter().into_group_map() {
            for batch in batches(sides, Sides::bytes) {
                for (key, look) in self.begin(run, batch) {
                    self.begun.insert(key.clone(), look.clone()).await;
                    looks.insert(key, look);
                }
            }
        }
        wanted.iter().map(|(_, sides)| looks[&sides.key].clone()).collect()
    }

    /// For one that has failed.
    pub async fn forget(&self, sides: &Sides) {
        self.begun.invalidate(&sides.key).await;
    }

    fn begin(&self, run: &RunId, bundles: Vec<Sides>) -> Vec<(String, Look)> {
        let keys = bundles.iter().map(|it| it.key.clone()).collect_vec();
        let question = |bundles, patience| CompareRows { bundles, patience };
        let reading = Reading::new(&self.inspector, run, bundles, question);
        let look = |key: String| {
            let (reading, subject) = (reading.clone(), key.clone());
            let look = tokio::spawn(async move {
                reading.of(&subject).await.map_or_else(|failure| failure, Sighting::Compared)
            });
            (key, look.map(|it| it.unwrap_or(Sighting::StoreError)).boxed().shared())
        };
        keys.into_iter().map(look).collect()
    }
}
