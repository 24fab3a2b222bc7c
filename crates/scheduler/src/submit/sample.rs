//! The few bundles that a function is tried on at submit.

use std::sync::Arc;

use itertools::Itertools;
use rebundle_model::table::{Listing, SourceFile};
use rebundle_model::{BundleId, BundleSet};

/// Bundles, each with its files for every source.
type Samples = Vec<(BundleId, Vec<Vec<SourceFile>>)>;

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
