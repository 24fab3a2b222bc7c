//! Of a file that was overwritten or deleted, only its bundles' censuses are left to go by.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::row_sums::{BlockSums, Missing, RowSums, SumRows};
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, BlockSet, BundleId, BundleSet, Problem};

use super::refusal::Unproven;
use super::{Change, Readers, excerpt};
use crate::names;

impl Change<'_> {
    /// What the counts show of the `wanted` blocks, in which these files are `unread`.
    pub(super) fn fewer_rows(&self, wanted: &BlockSet, unread: &[SourceFile]) -> Missing {
        let mut missing = Missing::default();
        for (block, (had, has)) in self.counts().filter(|it| wanted.contains(it.0)) {
            missing.rows.add(block, had.saturating_sub(has));
        }
        let blocks = missing.rows.blocks();
        let holders = unread.iter().filter(|it| blocks.overlaps(it.blocks));
        Missing { files: holders.map(names::shown).collect(), ..missing }
    }

    /// Those of the `wanted` blocks that were never counted.
    pub(super) fn uncounted(&self, wanted: &BlockSet) -> Unproven {
        let counted = BundleSet::from_iter(self.recorded.censuses.keys().copied());
        Unproven { blocks: wanted.difference(&(&counted).into()), ..Unproven::default() }
    }

    /// A sum cannot show old rows among more. So the `wanted` blocks must have just the rows that they had,
    /// unless they had none, and so are `gained`.
    pub(super) async fn by_sums(
        &self,
        readers: &impl Readers,
        wanted: &BlockSet,
        gained: &BlockSet,
    ) -> Result<Unproven, Problem> {
        let (&Self { old, new, recorded, .. }, mut found) = (self, Unproven::default());
        let apart = |bundle: &BundleId| {
            Some(BTreeSet::from_iter(recorded.sums_of(*bundle)?.apart.keys().cloned()))
        };
        let (files, mut blocks) = (new.listing.files.iter().collect_vec(), Vec::new());
        for (apart, bundles) in wanted.bundles().iter().into_group_map_by(apart) {
            let within = BlockSet::from_iter(bundles.iter().map(|it| it.blocks()));
            let Some(apart) = apart else {
                found.has_other_cause = true;
                blocks.extend(within.ranges());
                continue;
            };
            let singly = bundles.iter().find(|it| recorded.has_blocks_of(**it));
            let question = SumRows {
                excerpt: excerpt(new, &files, within.difference(gained)),
                columns: old.columns.clone(),
                apart,
                singly_from: singly.map_or(u64::MAX, |it| it.first_block()),
            };
            let has = readers.sum(question).await?.sums;
            for bundle in bundles {
                blocks.extend(self.differences(bundle, &has, wanted, &mut found));
            }
        }
        let columns = &found.columns - &recorded.stamps;
        Ok(Unproven { blocks: BlockSet::from(blocks).intersection(wanted), columns, ..found })
    }

    /// From the first to the last `wanted` block of a `bundle` that may differ. The causes are `found`.
    fn differences(
        &self,
        bundle: BundleId,
        has: &BlockSums,
        wanted: &BlockSet,
        found: &mut Unproven,
    ) -> Option<BlockRange> {
        let (recorded, blocks) = (self.recorded, bundle.blocks());
        let (had, none) = (recorded.sums_of(bundle)?, RowSums::default());
        let whole = has.of_bundle(bundle);
        let mut parts = vec![(blocks, had, &whole)];
        if recorded.has_blocks_of(bundle) {
            let each = recorded.last.0.range(blocks.start..blocks.end);
            let each = each.filter(|it| wanted.contains(*it.0)).map(|(&start, had)| {
                (BlockRange { start, end: start + 1 }, had, has.0.get(&start).unwrap_or(&none))
            });
            parts = each.collect();
        }
        parts.retain(|(_, had, has)| !had.matches(has, &recorded.stamps));
        let differing = BlockRange { start: parts.first()?.0.start, end: parts.last()?.0.end };
        if parts.iter().all(|(_, had, has)| had.rows == has.rows) {
            found.columns.extend(parts.iter().flat_map(|(_, had, has)| had.differences(has)));
        } else {
            found.has_other_cause = true;
            // Where other rows have come or gone, every column's sum differs.
            let columns = had.differences(&whole);
            found
                .columns
                .extend(columns.iter().filter(|_| columns.len() < had.columns.len()).cloned());
        }
        Some(differing)
    }
}
