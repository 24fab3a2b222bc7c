//! Which runs hold and made which bundles of a target, and with how many rows.
//!
//! Each swap updates a tree of three levels, in its own transaction. A node lists the extents of
//! each of its children, or only that a child has too many. So a question reads the root, and goes
//! down only where its bundles end inside an extent, or where many runs alternate.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use itertools::Itertools;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockRange, BundleId, BundleSet, RunId, RunSeq, TableId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::state::keys::{self, Key};
use crate::state::records::{Content, Held, Table};
use crate::state::remakes::Remade;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::{thresholds, versions};
use crate::{Records, Result};

/// The bundles beneath one node of each level, from the leaves to the root. A leaf has an entry for
/// each bundle.
const WIDTHS: [u64; 3] = [64, 64 * 64, u64::MAX];
const ROOT: usize = WIDTHS.len() - 1;
/// A run commits its costliest bundles first, all over the table. So most children soon have more
/// extents than this, and until the run nears its end a swap rewrites only its leaf.
const MAX_EXTENTS_PER_CHILD: usize = 4;

fn width(level: usize) -> u64 {
    (if thresholds::are_low() { [1, 2, u64::MAX] } else { WIDTHS })[level]
}

/// Neighbouring bundles with one authorship.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extent {
    pub blocks: BlockRange,
    pub by: Authorship,
    pub rows: u64,
    /// The table version that the last of their swaps made.
    pub version: TableVersion,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Authorship {
    /// The run that last swapped the bundles.
    pub holder: RunId,
    pub seq: RunSeq,
    /// None once a rollback has made them absent.
    pub made: Option<Made>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Made {
    pub by: RunId,
    pub changed_by: RunId,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub remade: Option<Remade>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub changed_by_remake: Option<RunSeq>,
}

impl Extent {
    pub fn of(held: &Held) -> Self {
        let content = held.content.as_ref();
        let made = content.map(|it| Made {
            by: it.made_by().run.clone(),
            changed_by: it.changed_by().clone(),
            remade: it.remade.clone(),
            changed_by_remake: it.changed_by_remake(),
        });
        Self {
            blocks: held.job.bundle.blocks(),
            by: Authorship { holder: held.job.run.clone(), seq: held.seq, made },
            rows: content.map_or(0, Content::rows),
            version: held.version,
        }
    }

    /// The run whose function made the rows, or the rollback that left none.
    pub fn maker(&self) -> &RunId {
        self.by.made.as_ref().map_or(&self.by.holder, |made| &made.by)
    }

    /// The run that last changed the rows, or the rollback that left none.
    pub fn changed_by(&self) -> &RunId {
        self.by.made.as_ref().map_or(&self.by.holder, |made| &made.changed_by)
    }

    pub fn remade(&self) -> Option<&Remade> {
        self.by.made.as_ref()?.remade.as_ref()
    }

    /// The number of either of those two runs, if it is a remake.
    pub(crate) fn remake_named(&self, run: &RunId) -> Option<RunSeq> {
        let made = self.by.made.as_ref()?;
        if made.by == *run { Some(made.remade.as_ref()?.by) } else { made.changed_by_remake }
    }
}

/// One node of the tree.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RangeSummary {
    authors: Vec<Authorship>,
    /// In block order. None reaches from one child into the next.
    entries: Vec<SummaryEntry>,
}

/// A [`Part`]'s first bundle, count of bundles, place in `authors`, rows and version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
struct SummaryEntry(u64, u64, Option<usize>, u64, TableVersion);

#[derive(Clone, PartialEq)]
struct Part<'a> {
    bundles: Range<u64>,
    /// None where only the child tells who wrote which of them, and their rows and versions.
    by: Option<&'a Authorship>,
    rows: u64,
    version: TableVersion,
}

impl Part<'_> {
    fn blocks(&self) -> BlockRange {
        let (first, last) = (BundleId(self.bundles.start), BundleId(self.bundles.end - 1));
        BlockRange { start: first.first_block(), end: last.blocks().end }
    }

    fn join(self, next: Self) -> Self {
        let (rows, version) = (self.rows + next.rows, self.version.max(next.version));
        Self { bundles: self.bundles.start..next.bundles.end, rows, version, ..self }
    }
}

impl RangeSummary {
    fn parts(&self) -> impl Iterator<Item = Part<'_>> {
        self.entries.iter().map(|&SummaryEntry(first, count, author, rows, version)| {
            let by = author.map(|place| &self.authors[place]);
            Part { bundles: first..first + count, by, rows, version }
        })
    }

    /// What its parent keeps of it.
    fn abridged(&self) -> Vec<Part<'_>> {
        let joined = self.parts().coalesce(|a, b| {
            if (a.bundles.end, a.by) == (b.bundles.start, b.by) {
                Ok(a.join(b))
            } else {
                Err((a, b))
            }
        });
        let parts = joined.collect_vec();
        if parts.len() <= MAX_EXTENTS_PER_CHILD {
            return parts;
        }
        let bundles = parts[0].bundles.start..parts[parts.len() - 1].bundles.end;
        vec![Part { bundles, by: None, rows: 0, version: TableVersion(0) }]
    }

    /// With `new` in place of all that it has of their children, which are `width` bundles wide.
    fn with(&self, new: &[Part], width: u64) -> Self {
        let child = |part: &Part| part.bundles.start / width;
        let kept = self.parts().filter(|old| new.binary_search_by_key(&child(old), child).is_err());
        let parts = kept.merge_by(new.iter().cloned(), |a, b| a.bundles.start < b.bundles.start);
        let (mut node, mut places) = (Self::default(), BTreeMap::new());
        for Part { bundles: Range { start, end }, by, rows, version } in parts {
            let author = by.map(|by| {
                *places.entry(by).or_insert_with(|| {
                    node.authors.push(by.clone());
                    node.authors.len() - 1
                })
            });
            node.entries.push(SummaryEntry(start, end - start, author, rows, version));
        }
        node
    }
}

fn child_width(level: usize) -> u64 {
    level.checked_sub(1).map_or(1, width)
}

/// The nodes that swaps of these bundles would update.
pub(crate) fn keys_above(
    bundles: impl Iterator<Item = (TableId, BundleId)>,
) -> impl Iterator<Item = Key<RangeSummary>> {
    let nodes = bundles.cartesian_product(0..WIDTHS.len());
    let nodes = nodes.map(|((table, bundle), level)| (table, level, bundle.0 / width(level)));
    BTreeSet::from_iter(nodes).into_iter().map(|(table, level, at)| keys::summary(table, level, at))
}

/// Notes what these bundles now hold.
pub(crate) fn update(
    txn: &mut Txn,
    table: TableId,
    swapped: &BTreeMap<BundleId, Extent>,
) -> Result<()> {
    let parts = swapped.iter().map(|(&BundleId(bundle), extent)| {
        let &Extent { ref by, rows, version, .. } = extent;
        Part { bundles: bundle..bundle + 1, by: Some(by), rows, version }
    });
    update_level(txn, table, 0, &parts.collect_vec())
}

fn update_level(txn: &mut Txn, table: TableId, level: usize, parts: &[Part]) -> Result<()> {
    let place = |part: &Part| part.bundles.start / width(level);
    let by_node = || parts.chunk_by(|a, b| place(a) == place(b));
    let key = |parts: &[Part]| keys::summary(table, level, place(&parts[0]));
    let mut nodes = Vec::new();
    for (parts, old) in by_node().zip(txn.find_many(by_node().map(key))?) {
        let old = old.unwrap_or_default();
        let node = old.with(parts, child_width(level));
        txn.put(key(parts), &node);
        if node.abridged() != old.abridged() {
            nodes.push(node);
        }
    }
    if level == ROOT {
        return Ok(());
    }
    update_level(
        txn,
        table,
        level + 1,
        &nodes.iter().flat_map(RangeSummary::abridged).collect_vec(),
    )
}

pub fn every_bundle() -> BundleSet {
    BundleSet::covering([BlockRange { start: 0, end: u64::MAX }])
}

/// Those of `bundles` that any run has written, also if a rollback has made them absent. In block
/// order.
pub fn held(records: &dyn Records, table: TableId, bundles: &BundleSet) -> Result<Vec<Extent>> {
    Ok(joined(split_after(records, table, bundles, TableVersion(u64::MAX))?))
}

/// As [`held`], but each bundle that was swapped after `version` is an extent of its own.
pub(crate) fn split_after(
    records: &dyn Records,
    table: TableId,
    bundles: &BundleSet,
    version: TableVersion,
) -> Result<Vec<Extent>> {
    let is_wanted = |blocks: BlockRange| {
        let next = bundles.ranges().partition_point(|it| it.end < blocks.end);
        bundles.ranges().get(next).is_some_and(|it| it.start <= blocks.start)
    };
    let (mut found, mut places) = (Vec::new(), vec![0]);
    for level in (0..=ROOT).rev() {
        let wanted = places.drain(..).map(|place| keys::summary(table, level, place));
        for node in records.find_shared(wanted)?.iter().flatten() {
            let parts = node.parts().filter(|part| bundles.overlaps(part.blocks())).collect_vec();
            let child = |part: &Part| part.bundles.start / child_width(level);
            let whole = |part: &Part| {
                let (blocks, rows) = (part.blocks(), part.rows);
                let is_whole = level == 0 || (is_wanted(blocks) && part.version <= version);
                Some(Extent {
                    blocks,
                    by: part.by.filter(|_| is_whole)?.clone(),
                    rows,
                    version: part.version,
                })
            };
            for parts in parts.chunk_by(|a, b| child(a) == child(b)) {
                match parts.iter().map(whole).collect::<Option<Vec<_>>>() {
                    Some(extents) => found.extend(extents),
                    None => places.push(child(&parts[0])),
                }
            }
        }
    }
    found.sort_unstable_by_key(|extent| extent.blocks);
    Ok(found)
}

/// Those of `bundles` that a target had at `version`, in block order. None is absent.
pub fn at(
    records: &dyn Records,
    table: &Table,
    version: TableVersion,
    bundles: &BundleSet,
) -> Result<Vec<Extent>> {
    let mut extents = split_after(records, table.id, bundles, version)?;
    let later = extents.extract_if(.., |it| it.version > version).map(|it| it.version).collect();
    extents.extend(versions::rewind(records, table, later, version)?.iter().map(Extent::of));
    extents.retain(|extent| extent.by.made.is_some());
    extents.sort_unstable_by_key(|extent| extent.blocks);
    Ok(joined(extents))
}

/// All the bundles that a target has.
pub fn current(records: &dyn Records, table: &Table) -> Result<Vec<Extent>> {
    at(records, table, table.version, &every_bundle())
}

/// The bundles that have these of the `extents`' rows, counted from the first, each with its own rows.
/// The extents are those of [`split_after`].
pub(crate) fn locate(
    records: &dyn Records,
    table: TableId,
    extents: &[Extent],
    rows: impl Iterator<Item = u64>,
) -> Result<Vec<(BundleId, u64)>> {
    let whole = || extents.iter().map(|it| (it.blocks, it.rows));
    let mut found = rows.map(|row| part_with(row, whole())).collect_vec();
    for level in (0..ROOT).rev() {
        let above = |blocks: BlockRange| BundleId::of_block(blocks.start).0 / width(level);
        let nodes =
            found.iter().map(|((blocks, _), _)| keys::summary(table, level, above(*blocks)));
        let nodes = records.find_many(nodes)?;
        for (found, node) in found.iter_mut().zip(nodes) {
            let (((blocks, _), row), node) = (*found, node.unwrap_or_default());
            // A leaf's bundle is found already. The part above it may be wider, or have no count.
            if blocks != BundleId::of_block(blocks.start).blocks() {
                let parts = node.parts().map(|it| (it.blocks(), it.rows));
                *found = part_with(row, parts.filter(|it| it.0.overlaps(blocks)));
            }
        }
    }
    Ok(found.iter().map(|((blocks, rows), _)| (BundleId::of_block(blocks.start), *rows)).collect())
}

/// With the row's place in it.
fn part_with(
    mut row: u64,
    parts: impl Iterator<Item = (BlockRange, u64)>,
) -> ((BlockRange, u64), u64) {
    for part @ (_, rows) in parts {
        match row.checked_sub(rows) {
            Some(beyond) => row = beyond,
            None => return (part, row),
        }
    }
    panic!("a summary has more rows than the nodes beneath it")
}

pub fn by_maker(extents: &[Extent]) -> BTreeMap<&RunId, BundleSet> {
    let mut ranges = BTreeMap::<_, Vec<_>>::new();
    extents.iter().for_each(|it| ranges.entry(it.maker()).or_default().push(it.blocks));
    ranges.into_iter().map(|(maker, ranges)| (maker, BundleSet::covering(ranges))).collect()
}

fn joined(mut extents: Vec<Extent>) -> Vec<Extent> {
    extents.dedup_by(|next, kept| {
        let joins = (kept.blocks.end, &kept.by) == (next.blocks.start, &next.by);
        if joins {
            kept.blocks.end = next.blocks.end;
            (kept.rows, kept.version) = (kept.rows + next.rows, kept.version.max(next.version));
        }
        joins
    });
    extents
}
