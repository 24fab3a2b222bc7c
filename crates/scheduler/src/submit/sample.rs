//! The few bundles that a function is tried on at submit.

use std::cmp::Reverse;
use std::sync::Arc;

use itertools::Itertools;
use rebundle_model::table::{Listing, SourceFile};
use rebundle_model::{BundleId, BundleSet};

/// Bundles, each with its files for every source.
type Samples = Vec<(BundleId, Vec<Vec<SourceFile>>)>;

/// Sixteenths of the way through the run. The first three are enough for a function that gives rows.
const PLACES: [usize; 17] = [0, 8, 16, 4, 12, 2, 6, 10, 14, 1, 3, 5, 7, 9, 11, 13, 15];

/// Bundles that may have rows, far apart: old and new blocks often differ, and a function should
/// meet both. Those with rows in most sources come first, since a join may give none in the others.
pub fn pick(bundles: &BundleSet, listings: &[Arc<Listing>]) -> Samples {
    let with_rows = |listing: &Arc<Listing>| {
        let files = listing.files.iter().filter(|file| file.rows > 0);
        BundleSet::covering(files.map(|file| file.blocks))
    };
    let filled = listings.iter().map(with_rows).collect_vec();
    let sources = |bundle: &BundleId| filled.iter().filter(|set| set.contains(*bundle)).count();
    let tiers = bundles.iter().into_group_map_by(sources).into_iter();
    let tiers = tiers.sorted_by_key(|(sources, _)| Reverse(*sources));
    let tiers = tiers.enumerate().filter(|(rank, (sources, _))| *rank == 0 || *sources > 0);
    let spread = |tier: Vec<BundleId>| PLACES.map(|place| tier[(tier.len() - 1) * place / 16]);
    let files = |listing: &Listing, bundle: BundleId| {
        listing.files.iter().filter(|file| file.blocks.overlaps(bundle.blocks())).cloned().collect()
    };
    (tiers.take(3).flat_map(|(_, (_, tier))| spread(tier)).unique())
        .map(|bundle| (bundle, listings.iter().map(|each| files(each, bundle)).collect()))
        .collect()
}
