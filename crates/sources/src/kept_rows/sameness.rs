//! Finds the bundles to which a `--replace` gives the rows that they had.

use std::collections::BTreeSet;

use futures::future::try_join;
use itertools::Itertools;
use rebundle_model::row_sums::SumRows;
use rebundle_model::{BlockSet, BundleId, BundleSet, Problem};

use super::{Change, Readers, Turnover, excerpt};

impl Change<'_> {
    /// Of the recorded bundles, but for the `forked` blocks, which a retraction answers for, and those that they
    /// lacked. Files are read only where every other block keeps its count.
    pub async fn same_bundles(
        &self,
        readers: &impl Readers,
        forked: &BlockSet,
    ) -> Result<BundleSet, Problem> {
        if self.new.is_lookup() || self.old.block_column != self.new.block_column {
            return Ok(BundleSet::default());
        }
        let unsure = self.recorded.censuses.values().flat_map(|it| it.unsure.ranges());
        let lacked = BlockSet::from_iter(unsure.copied()).intersection(&self.gained());
        let apart = &forked.union(&lacked);
        let recounted =
            self.counts().filter(|(block, (had, has))| had != has && !apart.contains(*block));
        let recounted = BundleSet::from_iter(recounted.map(|it| BundleId::of_block(it.0)).dedup());
        let open =
            BundleSet::from_iter(self.recorded.censuses.keys().copied()).difference(&recounted);

        let mut columns = self.old.columns.clone();
        columns.retain(|it| !self.recorded.stamps.contains(&it.name));
        let sum = |import, files| {
            readers.sum(SumRows {
                excerpt: excerpt(import, files, BlockSet::from(&open).difference(apart)),
                columns: columns.clone(),
                apart: BTreeSet::new(),
                singly_from: u64::MAX,
            })
        };
        let files = Turnover::between(self.old, self.new);
        let (had, has) = try_join(sum(self.old, &files.gone), sum(self.new, &files.came)).await?;
        let unread = BundleSet::covering(had.unread.iter().chain(&has.unread).map(|it| it.blocks));
        let is_same = |it: &BundleId| had.sums.of_bundle(*it).rows == has.sums.of_bundle(*it).rows;
        Ok(open.difference(&unread).iter().filter(is_same).collect())
    }
}
