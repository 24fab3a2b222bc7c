//! Builds and divides sets of blocks and bundles.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use rebundle_model::{BlockRange, BlockSet, BundleSet};

use crate::Result;
use crate::state::thresholds::lowered;

pub(crate) fn blocks_before(end: u64) -> BlockSet {
    BlockRange { start: 0, end }.into()
}

pub(crate) fn blocks_from(start: u64) -> BlockSet {
    BlockRange { start, end: u64::MAX }.into()
}

pub(crate) fn onwards(start: u64) -> BundleSet {
    blocks_from(start).bundles()
}

pub(crate) fn united(sets: impl IntoIterator<Item = impl Borrow<BundleSet>>) -> BundleSet {
    BundleSet::covering(sets.into_iter().flat_map(|it| it.borrow().ranges().to_vec()))
}

pub(crate) fn try_united(sets: impl IntoIterator<Item = Result<BundleSet>>) -> Result<BundleSet> {
    sets.into_iter().process_results(|all| united(all))
}

/// As the keys of a [`RangeMap`].
pub(crate) fn spans(bundles: &BundleSet) -> impl Iterator<Item = Range<u64>> {
    bundles.ranges().iter().map(|it| it.start..it.end)
}

pub(crate) fn covered(spans: impl IntoIterator<Item = Range<u64>>) -> BundleSet {
    BundleSet::covering(spans.into_iter().map(|Range { start, end }| BlockRange { start, end }))
}

pub(crate) fn grouped<T: Ord>(
    parts: impl Iterator<Item = (Range<u64>, T)>,
) -> BTreeMap<T, BundleSet> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    parts.for_each(|(span, key)| all.entry(key).or_default().push(span));
    all.into_iter().map(|(key, its)| (key, covered(its))).collect()
}

/// In block order, and each of at most that `size`.
pub(crate) fn pages(bundles: &BundleSet, size: usize) -> impl Iterator<Item = BundleSet> + use<> {
    let mut left = bundles.clone();
    std::iter::from_fn(move || Some(left.take_first(lowered(size))).filter(|it| !it.is_empty()))
}
