//! Which runs hold and made which bundles of a target.
//!
//! Each bundle has its own record. Since format 6, a tree of three levels sums them up. A node lists
//! the extents of each of its children, or only that a child has too many.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockRange, BundleId, BundleSet, JobId, RunId, RunSeq, TableId};
use serde::{Deserialize, Serialize};

use super::runs::Remade;
use super::tables::Table;
use super::{keys, marks};
use crate::Result;
use crate::txn::Txn;

/// The bundles beneath one node of each level, from the leaves to the root.
const WIDTHS: [u64; 3] = [64, 64 * 64, u64::MAX];
const ROOT: usize = WIDTHS.len() - 1;
const MAX_EXTENTS_PER_CHILD: usize = 4;

/// One bundle of a target, and the job that last swapped it.
#[derive(Deserialize)]
pub struct Held {
    pub job: JobId,
    seq: RunSeq,
    /// The table version that the swap made.
    pub version: TableVersion,
    /// None once a rollback has made the bundle absent.
    content: Option<Content>,
}

#[derive(Deserialize)]
struct Content {
    staged_by: JobId,
    files: Vec<DataFile>,
    /// The later job that made the same rows, and so kept these files.
    kept_by: Option<JobId>,
    /// An earlier run that made the same rows, and its number if it is a remake.
    same_since: Option<RunId>,
    same_since_remake: Option<RunSeq>,
    remade: Option<Remade>,
}

#[derive(Deserialize)]
struct DataFile {
    rows: u64,
}

/// One entry of a target's undo log, which is a swap.
#[derive(Deserialize)]
struct Step {
    kind: StepKind,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum StepKind {
    Swap { replaced: Option<Held> },
}

/// Neighbouring bundles with one authorship.
#[derive(Clone)]
pub struct Extent {
    pub blocks: BlockRange,
    pub made: Made,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Authorship {
    holder: RunId,
    seq: RunSeq,
    made: Option<Made>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Made {
    /// The run whose function last made the rows.
    pub by: RunId,
    /// The one that last changed them.
    pub changed_by: RunId,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub remade: Option<Remade>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub changed_by_remake: Option<RunSeq>,
}

impl Held {
    /// None if it is absent.
    pub fn extent(&self) -> Option<Extent> {
        let content = self.content.as_ref()?;
        let by = &content.kept_by.as_ref().unwrap_or(&content.staged_by).run;
        let made = Made {
            by: by.clone(),
            changed_by: content.same_since.as_ref().unwrap_or(by).clone(),
            remade: content.remade.clone(),
            changed_by_remake: match content.same_since {
                Some(_) => content.same_since_remake,
                None => content.remade.as_ref().map(|it| it.by),
            },
        };
        Some(Extent { blocks: self.job.bundle.blocks(), made })
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Node {
    authors: Vec<Authorship>,
    /// Each [`Part`]'s first bundle, count of bundles, place in `authors`, rows and version.
    entries: Vec<(u64, u64, Option<usize>, u64, TableVersion)>,
}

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

    fn child(&self, level: usize) -> u64 {
        self.bundles.start / level.checked_sub(1).map_or(1, |below| WIDTHS[below])
    }
}

impl Node {
    fn key(table: TableId, level: usize, place: u64) -> String {
        format!("in/{table}/summary/{level}/{place:020}")
    }

    fn parts(&self) -> impl Iterator<Item = Part<'_>> {
        self.entries.iter().map(|&(first, count, author, rows, version)| {
            let by = author.map(|place| &self.authors[place]);
            Part { bundles: first..first + count, by, rows, version }
        })
    }

    /// What its parent keeps of it.
    fn abridged(&self) -> Vec<Part<'_>> {
        let joined = self.parts().coalesce(|a, b| {
            if (a.bundles.end, a.by) != (b.bundles.start, b.by) {
                return Err((a, b));
            }
            let (rows, version) = (a.rows + b.rows, a.version.max(b.version));
            Ok(Part { bundles: a.bundles.start..b.bundles.end, rows, version, by: a.by })
        });
        let parts = joined.collect_vec();
        if parts.len() <= MAX_EXTENTS_PER_CHILD {
            return parts;
        }
        let bundles = parts[0].bundles.start..parts[parts.len() - 1].bundles.end;
        vec![Part { bundles, by: None, rows: 0, version: TableVersion(0) }]
    }

    /// With `new` in place of all that it has of their children.
    fn with(&self, new: &[Part], level: usize) -> Self {
        let child = |part: &Part| part.child(level);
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
            node.entries.push((start, end - start, author, rows, version));
        }
        node
    }
}

/// Enters these bundles, which are in block order, in the tree.
pub fn add(txn: &mut Txn, table: TableId, held: &[Held]) -> Result<()> {
    let authors = Vec::from_iter(held.iter().map(|it| Authorship {
        holder: it.job.run.clone(),
        seq: it.seq,
        made: it.extent().map(|it| it.made),
    }));
    let parts = held.iter().zip(&authors).map(|(it, by)| {
        let rows = it.content.iter().flat_map(|it| &it.files).map(|it| it.rows).sum();
        let BundleId(bundle) = it.job.bundle;
        Part { bundles: bundle..bundle + 1, by: Some(by), rows, version: it.version }
    });
    add_to_level(txn, table, 0, &parts.collect_vec())
}

fn add_to_level(txn: &mut Txn, table: TableId, level: usize, parts: &[Part]) -> Result<()> {
    let place = |part: &Part| part.bundles.start / WIDTHS[level];
    let by_node = || parts.chunk_by(|a, b| place(a) == place(b));
    let key = |parts: &[Part]| Node::key(table, level, place(&parts[0]));
    let mut nodes = Vec::new();
    for (parts, old) in by_node().zip(txn.find_many::<Node>(by_node().map(key))?) {
        let node = old.unwrap_or_default().with(parts, level);
        txn.put(key(parts), &node);
        nodes.push(node);
    }
    if level == ROOT {
        return Ok(());
    }
    add_to_level(txn, table, level + 1, &nodes.iter().flat_map(Node::abridged).collect_vec())
}

/// Those of `bundles` that a target had at a `version` which it retains, in block order.
pub fn at(
    txn: &Txn,
    table: TableId,
    version: TableVersion,
    bundles: &BundleSet,
) -> Result<Vec<Extent>> {
    let is_wanted = |blocks: BlockRange| {
        let next = bundles.ranges().partition_point(|it| it.end < blocks.end);
        bundles.ranges().get(next).is_some_and(|it| it.start <= blocks.start)
    };
    let is_whole = |it: &Part| it.by.is_some() && is_wanted(it.blocks()) && it.version <= version;
    let (mut found, mut places) = (Vec::new(), vec![0]);
    let mut later = Vec::new();
    for level in (0..=ROOT).rev() {
        let nodes = places.drain(..).map(|place| Node::key(table, level, place));
        for node in txn.find_many::<Node>(nodes)?.iter().flatten() {
            let parts = node.parts().filter(|part| bundles.overlaps(part.blocks())).collect_vec();
            for parts in parts.chunk_by(|a, b| a.child(level) == b.child(level)) {
                if parts.iter().all(is_whole) {
                    found.extend(parts.iter().filter_map(|it| {
                        Some(Extent { blocks: it.blocks(), made: it.by?.made.clone()? })
                    }));
                } else if level > 0 {
                    places.push(parts[0].child(level));
                } else {
                    later.push(parts[0].version);
                }
            }
        }
    }
    while !later.is_empty() {
        let steps = Vec::from_iter(later.drain(..).map(|it| keys::step(table, it)));
        for (key, step) in steps.iter().zip(txn.find_many(steps.clone())?) {
            let Step { kind: StepKind::Swap { replaced } } =
                step.map_or_else(|| txn.require(key), Ok)?;
            match replaced {
                Some(held) if held.version > version => later.push(held.version),
                held => found.extend(held.as_ref().and_then(Held::extent)),
            }
        }
    }
    found.sort_unstable_by_key(|extent| extent.blocks);
    Ok(found)
}

/// All the bundles that a target has.
pub fn current(txn: &Txn, table: &Table) -> Result<Vec<Extent>> {
    at(txn, table.id, table.version, &BundleSet::covering([marks::onwards(0)]))
}

pub fn by_maker<'a>(
    extents: impl IntoIterator<Item = &'a Extent>,
) -> BTreeMap<&'a RunId, BundleSet> {
    let mut ranges = BTreeMap::<_, Vec<_>>::new();
    extents.into_iter().for_each(|it| ranges.entry(&it.made.by).or_default().push(it.blocks));
    ranges.into_iter().map(|(maker, ranges)| (maker, BundleSet::covering(ranges))).collect()
}
