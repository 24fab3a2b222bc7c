//! The few bundles that a function is tried on at submit.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_model::table::{Listing, SourceFile, TablePin};
use rebundle_model::{BundleId, BundleSet, Problem, layout};

const LOOKUPS_AT_ONCE: usize = 32;

/// Bundles, each with its files for every source.
pub type Samples = Vec<(BundleId, Vec<Vec<SourceFile>>)>;

/// The bucket in which the cluster collects what it no longer needs.
pub struct DataBucket {
    pub name: String,
    pub store: Arc<dyn ObjectStore>,
}

impl DataBucket {
    /// Fails if a sampled file has been collected, or the store cannot say.
    pub async fn still_has(&self, samples: Samples, sources: &[TablePin]) -> Result<(), Problem> {
        let is_ours = |file: &SourceFile| {
            file.bucket == self.name
                && (layout::is_managed(&file.key) || file.key.starts_with(layout::UPLOADS))
        };
        let mut keys = Vec::new();
        for (files, source) in samples.into_iter().flat_map(|(_, all)| all.into_iter().zip(sources))
        {
            let ours = files.into_iter().filter(is_ours);
            keys.extend(ours.map(|file| (file.key, source.name.clone())));
        }
        let lookups = stream::iter(keys).map(Ok);
        let lookups =
            lookups.try_for_each_concurrent(LOOKUPS_AT_ONCE, |(key, source)| async move {
                self.store.head(&key.into()).await.map(drop).map_err(|error| match error {
                    object_store::Error::NotFound { .. } => Problem::outdated(&source),
                    _ => {
                        Problem::unavailable(format!("cannot read a sample of `{source}`: {error}"))
                    }
                })
            });
        lookups.await
    }
}

/// The first, middle and last bundles that may have rows.
/// Old and new blocks often differ, and a function should meet both.
pub fn pick(bundles: &BundleSet, listings: &[Arc<Listing>]) -> Samples {
    let with_rows = listings[0].files.iter().filter(|file| file.rows > 0);
    let mut candidates = with_rows.filter_map(|file| first_bundle_of(file, bundles)).collect_vec();
    if candidates.is_empty() {
        candidates.extend(bundles.iter().next());
    }
    let last = candidates.len() - 1;
    let picked = [0, last / 2, last].map(|index| candidates[index]).into_iter().dedup();
    let files = |listing: &Listing, bundle: BundleId| {
        listing.files.iter().filter(|file| file.blocks.overlaps(bundle.blocks())).cloned().collect()
    };
    picked
        .map(|bundle| (bundle, listings.iter().map(|each| files(each, bundle)).collect()))
        .collect()
}

fn first_bundle_of(file: &SourceFile, bundles: &BundleSet) -> Option<BundleId> {
    let ranges = bundles.ranges();
    let range = ranges.get(ranges.partition_point(|range| range.end <= file.blocks.start))?;
    range.overlaps(file.blocks).then(|| BundleId::of_block(range.start.max(file.blocks.start)))
}
