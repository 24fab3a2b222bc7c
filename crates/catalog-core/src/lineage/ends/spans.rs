//! The blocks of each arm of a [`Union`].
//!
//! An arm spans the blocks that all its sources have. But it is never taken to be empty where the table has
//! rows of it that no retraction took, or where one of its sources begins before the others. It spans
//! those blocks too, so that the source which lacks them has a gap.

use itertools::Itertools;
use rebundle_model::ends::{Ends, Spans};
use rebundle_model::{BlockRange, BlockSet, BundleSet, Coverage, TableId};

use super::Union;
use crate::lineage::applied::Applied;
use crate::lineage::pinned::Pinned;
use crate::lineage::sets::blocks_from;
use crate::lineage::{arms, chains, coverage, provenance};
use crate::state::provenance::Imports;
use crate::state::records::Table;
use crate::state::summaries;
use crate::{Records, Result};

/// What a table has of the blocks that a function is to write.
pub(crate) struct Target {
    id: TableId,
    has: Coverage,
    /// Each table that its rows were made from, as it would be read now, with the blocks that were read.
    read: Vec<(Option<TableId>, BlockSet)>,
}

impl Target {
    /// The `applied` functions are those behind its rows.
    pub fn load(records: &dyn Records, table: &Table, applied: &[Applied]) -> Result<Self> {
        let has = coverage::of(records, table)?;
        let mut read = vec![(Some(table.id), has.blocks.clone())];
        let inputs =
            applied.iter().flat_map(|it| it.recipe.inputs.iter().map(move |own| (own, it)));
        let inputs = inputs.filter(|it| it.0.id != table.id);
        for same in inputs.into_group_map_by(|it| (&it.0.name, it.0.id)).into_values() {
            let blocks = same.iter().flat_map(|(input, Applied { bundles, .. })| {
                let its = BlockSet::from(&input.bundles().intersection(bundles));
                its.intersection(&input.read().into()).ranges().to_vec()
            });
            let blocks = blocks.collect::<BlockSet>().intersection(&has.blocks);
            read.push((same[0].0.table_now(records)?.map(|it| it.id), blocks));
        }
        Ok(Self { id: table.id, has, read })
    }

    /// Whether it has rows from that `source`'s blocks before this `end`.
    pub(super) fn has_read(&self, source: TableId, end: u64) -> bool {
        self.read_of(|it| it == Some(source)).hull().is_some_and(|it| it.start < end)
    }

    /// Leaves only what it has in the bundles that are `asked` for, and not `pruned`.
    pub fn narrow(&mut self, asked: &BundleSet, pruned: &BlockSet) {
        let blocks = &self.has.blocks.difference(&asked.into()).union(pruned);
        self.has = self.has.without(blocks);
        self.read.iter_mut().for_each(|it| it.1 = it.1.difference(blocks));
    }

    fn read_of(&self, is_wanted: impl Fn(Option<TableId>) -> bool) -> BlockSet {
        let wanted = self.read.iter().filter(|it| is_wanted(it.0));
        wanted.flat_map(|it| it.1.ranges()).copied().collect()
    }
}

impl Union<'_> {
    pub fn spans(&self, target: Option<&Target>, pruned: &BlockSet) -> Result<Spans> {
        let hull = |at: &usize| self.sources[*at].blocks.hull().expect("each has blocks");
        let shared = |a: BlockRange, b: BlockRange| BlockRange {
            start: a.start.max(b.start),
            end: a.end.min(b.end),
        };
        let arms = self.arms.iter().map(|it| (it, it.iter().map(hull).reduce(shared)));
        let own = arms.filter_map(|(arm, span)| Some((arm, span?))).collect_vec();
        let mut widened = own.clone();
        for (at, source) in self.sources.iter().enumerate() {
            let (span, places) =
                (span_of(&own, at), || own.iter().positions(|it| it.0.contains(&at)));
            let mut needed = match target {
                Some(target) => self.kept(target, at, span)?,
                None => BlockSet::default(),
            };
            if hull(&at).start < span.start {
                let earlier = BlockRange { end: span.start, ..hull(&at) };
                let unsure = Pinned::load(self.records, source.pin)?.coverage()?.unsure();
                needed =
                    needed.union(&BlockSet::from(earlier).difference(&unsure).difference(pruned));
            }
            let Some(needed) = needed.hull() else { continue };
            let first = places().min_by_key(|it| own[*it].1.start).expect("it is in an arm");
            let last = places().max_by_key(|it| own[*it].1.end).expect("it is in an arm");
            widened[first].1.start = widened[first].1.start.min(needed.start);
            widened[last].1.end = widened[last].1.end.max(needed.end);
        }
        let each = self.sources.iter().enumerate();
        Ok(each.map(|(at, it)| (it.pin.0, span_of(&widened, at))).collect())
    }

    /// The blocks beyond these `ends` that a `target` has, and no longer needs. The spans reach as far as it
    /// needs any of the sources, so it keeps only what came from others.
    pub fn gone(&self, target: &Target, ends: &Ends) -> Result<BlockSet> {
        let beyond = target
            .has
            .blocks
            .intersection(&blocks_from(ends.extent().map_or(u64::MAX, |it| it.end)));
        let of_others = self.left_out(target).intersection(&beyond);
        Ok(beyond.difference(&of_others).union(&arms::gone(self.records, target.id, &of_others)?))
    }

    /// The blocks outside its `span` in which a `target` has rows of the source at that place, or of one
    /// that it may replace, and that were not retracted from its arms.
    fn kept(&self, target: &Target, at: usize, span: BlockRange) -> Result<BlockSet> {
        let id = Some(self.sources[at].pin.0);
        let had = match target.read.iter().any(|it| it.0 == id && !it.1.is_empty()) {
            true => target.read_of(|it| it == id),
            false => self.replaced(target, at)?,
        };
        // An export without names is unsure of the rest of its last bundle.
        let own = BlockSet::from(span);
        let had =
            had.difference(&own).difference(&target.has.unsure().intersection(&own.widened()));
        if had.is_empty() {
            return Ok(had);
        }
        let (mut now, mut tables) = (Imports::default(), Vec::new());
        for other in self.arms.iter().filter(|it| it.contains(&at)).flatten().unique() {
            now.extend(&self.imports[*other], &summaries::every_bundle());
            tables.push(self.sources[*other].pin.0);
        }
        let (retracted, _) = arms::trace(self.records, target.id, &had, Some((&now, &tables)))?;
        Ok(had.difference(&retracted.of(&now.ids())))
    }

    /// The blocks that a `target` has from tables which are no longer read, and from imports whose place a
    /// new source may take.
    fn replaced(&self, target: &Target, at: usize) -> Result<BlockSet> {
        let (left_out, mut found) = (self.left_out(target), BlockSet::default());
        let held = summaries::held(self.records, target.id, &left_out.bundles())?;
        let reads = |imports: &Imports, import| imports.iter().any(|it| it.0 == import);
        for (old, its) in provenance::by_maker(self.records, &held)? {
            for (import, stamps) in old.states() {
                let chains = chains::of(self.records, import, stamps)?;
                if reads(&self.imports[at], import)
                    || !self.imports.iter().any(|it| reads(it, import))
                        && !chains::all_differ(self.records, &chains, &self.chains[at])?
                {
                    let read = BlockSet::from(&stamps.within(&its).bundles());
                    let empty = old.unread.of(&[import]).union(&old.voids.of(&[import]));
                    found = found.union(&read.difference(&empty));
                }
            }
        }
        Ok(found.intersection(&left_out))
    }

    fn left_out(&self, target: &Target) -> BlockSet {
        let is_read = |id| id == target.id || self.sources.iter().any(|it| it.pin.0 == id);
        target.read_of(|it| !it.is_some_and(is_read))
    }
}

/// From the first block of any arm that has the source at that place, to the last.
fn span_of(arms: &[(&Vec<usize>, BlockRange)], at: usize) -> BlockRange {
    let spans = arms.iter().filter(|it| it.0.contains(&at)).map(|it| it.1);
    let both = |a: BlockRange, b: BlockRange| BlockRange {
        start: a.start.min(b.start),
        end: a.end.max(b.end),
    };
    spans.reduce(both).expect("it is in an arm")
}
