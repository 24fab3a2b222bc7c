//! Finds the bundles to which a `--replace` gives the rows that they had.

use std::collections::BTreeSet;

use arrow::datatypes::DataType;
use futures::TryFutureExt;
use futures::future::try_join;
use itertools::Itertools;
use rebundle_model::row_sums::{Label, Sameness, SumRows, Summed};
use rebundle_model::schema::SourceColumn;
use rebundle_model::{BlockSet, BundleId, BundleSet, Problem};

use super::{Change, Readers, Turnover, excerpt};

impl Change<'_> {
    /// Of the recorded bundles, but for the `forked` blocks, which a retraction answers for, and those that they
    /// lacked. Files are read only where every other block keeps its count.
    pub async fn sameness(
        &self,
        readers: &impl Readers,
        forked: &BlockSet,
    ) -> Result<Sameness, Problem> {
        if self.new.is_lookup() || self.old.block_column != self.new.block_column {
            return Ok(Sameness::default());
        }
        let unsure = self.recorded.censuses.values().flat_map(|it| it.unsure.ranges());
        let lacked = BlockSet::from_iter(unsure.copied()).intersection(&self.gained());
        let apart = &forked.union(&lacked);
        let files = Turnover::between(self.old, self.new);
        let sum_both = |bundles: &BundleSet, columns: Vec<SourceColumn>| {
            let sum = |import, files| {
                readers.sum(SumRows {
                    excerpt: excerpt(import, files, BlockSet::from(bundles).difference(apart)),
                    columns: columns.clone(),
                    apart: BTreeSet::new(),
                    singly_from: u64::MAX,
                })
            };
            try_join(sum(self.old, &files.gone), sum(self.new, &files.came))
                .map_ok(<[Summed; 2]>::from)
        };
        let recounted =
            self.counts().filter(|(block, (had, has))| had != has && !apart.contains(*block));
        let recounted = BundleSet::from_iter(recounted.map(|it| BundleId::of_block(it.0)).dedup());
        let mut open =
            BundleSet::from_iter(self.recorded.censuses.keys().copied()).difference(&recounted);

        let mut columns = self.old.columns.clone();
        columns.retain(|it| !self.recorded.stamps.contains(&it.name));
        let sums = sum_both(&open, columns.clone()).await?;
        let same = equal(&sums, &open);
        open = open.difference(&same).difference(&unread(&sums));

        let differences = |at| sums[0].sums.of_bundle(at).differences(&sums[1].sums.of_bundle(at));
        let changed = BTreeSet::from_iter(open.iter().flat_map(differences));
        let changed = columns.iter().filter(|it| changed.contains(&it.name) && is_text(it));
        let values = sum_both(&open, changed.cloned().collect()).await?;
        let label = |column: &SourceColumn| {
            let [old, new] = values.each_ref().map(|it| it.only_value(&column.name));
            Some(Label { old: old?, new: new? })
        };
        let labels = Vec::from_iter(columns.iter().filter_map(label));
        if labels.is_empty() {
            return Ok(Sameness { same, ..Sameness::default() });
        }
        open = open.difference(&unread(&values));
        columns.retain(|it| label(it).is_none());
        Ok(Sameness { same, relabelled: equal(&sum_both(&open, columns).await?, &open), labels })
    }
}

fn is_text(column: &SourceColumn) -> bool {
    column.ty.parse().is_ok_and(|it| match it {
        DataType::Dictionary(_, values) => values.is_string(),
        other => other.is_string(),
    })
}

fn unread(both: &[Summed; 2]) -> BundleSet {
    BundleSet::covering(both.iter().flat_map(|it| &it.unread).map(|it| it.blocks))
}

fn equal(both @ [had, has]: &[Summed; 2], bundles: &BundleSet) -> BundleSet {
    let read = bundles.difference(&unread(both));
    read.iter().filter(|it| had.sums.of_bundle(*it).rows == has.sums.of_bundle(*it).rows).collect()
}
