//! What each bundle of a target was made from, and whether that still holds.
//!
//! A bundle names the run that made its rows, and the run records its inputs once, at its open. So
//! a commit pays nothing, and a rollback carries the lineage along with the files.
//!
//! A source's bundle has a *mark* that stands for its rows: in a target, the run that last changed
//! them; in an import, the version that last changed its files. Neighbours mostly share one, so marks
//! are kept as ranges. They outlive the versions that they speak of.
//!
//! An update marks its own target by the runs that made the rows, changed or not, since rollbacks
//! must know which run it rests on.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use itertools::Itertools;
use rangemap::RangeMap;
use rebundle_model::table::{SourceFile, TablePin, TableVersion};
use rebundle_model::{
    BlockRange, BlockSet, BundleId, BundleSet, Problem, RunId, RunSeq, TableId, TableName,
    list_ranges,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::records::{Content, Held, Table, TableKind};
use crate::store::Typed;
use crate::txn::Txn;
use crate::writers::Writers;
use crate::{Records, Result, keys, read};

/// One source as a run read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Input {
    pub name: TableName,
    pub id: TableId,
    pub version: TableVersion,
    /// Over the run's own blocks.
    pub marks: Marks,
}

/// In block order. A bundle that the table lacks has no mark.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Marks(Vec<Marked>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
struct Marked {
    blocks: BlockRange,
    mark: u64,
}

/// From blocks to their mark.
pub(crate) type MarkMap = RangeMap<u64, u64>;

impl Marks {
    pub(crate) fn of(map: &MarkMap) -> Self {
        let marked =
            |(&Range { start, end }, &mark)| Marked { blocks: BlockRange { start, end }, mark };
        Self(map.iter().map(marked).collect())
    }

    /// With `new` in place of those of `blocks`.
    pub(crate) fn patched(&self, blocks: &BlockSet, new: &Self) -> Self {
        let mut map = self.map();
        blocks.ranges().iter().for_each(|it| map.remove(it.start..it.end));
        map.extend(new.map());
        Self::of(&map)
    }

    pub(crate) fn map(&self) -> MarkMap {
        self.0.iter().map(|it| (it.blocks.start..it.blocks.end, it.mark)).collect()
    }
}

impl Input {
    pub fn mark_of(&self, bundle: BundleId) -> Option<u64> {
        let (block, Marks(marks)) = (bundle.first_block(), &self.marks);
        let next = marks.get(marks.partition_point(|it| it.blocks.end <= block))?;
        (next.blocks.start <= block).then_some(next.mark)
    }
}

fn span(bundles: &BundleSet) -> Range<BundleId> {
    let mut all = bundles.iter();
    let first = all.next().expect("a run has bundles");
    first..BundleId(all.next_back().unwrap_or(first).0 + 1)
}

pub(crate) fn within(marks: &MarkMap, bundles: &BundleSet) -> MarkMap {
    let mut clipped = MarkMap::new();
    for &BlockRange { start, end } in bundles.ranges() {
        for (blocks, mark) in marks.overlapping(start..end) {
            clipped.insert(blocks.start.max(start)..blocks.end.min(end), *mark);
        }
    }
    clipped
}

/// The run whose function made each bundle's rows, by its place in the order.
pub(crate) fn makers(writers: &Writers, held: &[Held]) -> MarkMap {
    marks_by(writers, held, |content| &content.made_by().run)
}

pub(crate) fn marks_by(writers: &Writers, held: &[Held], run: fn(&Content) -> &RunId) -> MarkMap {
    let places: BTreeMap<&RunId, RunSeq> = writers.iter().map(|it| (&it.run, it.seq)).collect();
    let contents = held.iter().filter_map(|held| held.content.as_ref());
    let marked = contents.map(|it| (it.staged_by.bundle.blocks(), places[run(it)].0));
    let joined = marked.map(|(blocks, mark)| (blocks.start..blocks.end, mark)).coalesce(|a, b| {
        if (a.0.end, a.1) == (b.0.start, b.1) { Ok((a.0.start..b.0.end, a.1)) } else { Err((a, b)) }
    });
    joined.collect()
}

/// A source's first version has no record of its marks, nor has one of format 1.
pub(crate) fn import_marks(
    records: &dyn Records,
    id: TableId,
    version: TableVersion,
) -> Result<MarkMap> {
    if let Some(marks) = records.find(&keys::import_marks(id, version))? {
        return Ok(marks.map());
    }
    let covered = records.require(&keys::imported_bundles(id, version))?;
    Ok(covered.ranges().iter().map(|it| (it.start..it.end, version.0)).collect())
}

/// Marks the bundles whose files differ between a source's `old` version and its `new` one.
pub(crate) fn mark_import(txn: &mut Txn, old: &Table, new: &Table) -> Result<()> {
    let (before, after) =
        (read::imported(txn, old.id, old.version)?, read::imported(txn, new.id, new.version)?);
    let identify = |files: Vec<SourceFile>| -> BTreeSet<_> {
        files.into_iter().map(|file| (file.blocks, file.bucket, file.key, file.etag)).collect()
    };
    let mut marks: MarkMap =
        after.covered.ranges().iter().map(|it| (it.start..it.end, new.version.0)).collect();
    let (before, after_files) = (identify(before.files), identify(after.files));
    if old.block_column != new.block_column || !before.is_subset(&after_files) {
        txn.put(keys::loss(new.id, new.version), &new.version);
    }
    if old.block_column == new.block_column {
        let mut kept = within(&import_marks(txn, old.id, old.version)?, &after.covered);
        let changed =
            BundleSet::covering(before.symmetric_difference(&after_files).map(|file| file.0));
        changed.ranges().iter().for_each(|it| kept.remove(it.start..it.end));
        marks.extend(kept);
    }
    txn.put(keys::import_marks(new.id, new.version), &Marks::of(&marks));
    Ok(())
}

/// For a source whose current version has just the files of `earlier`.
pub(crate) fn mark_as(txn: &mut Txn, table: &Table, earlier: TableVersion) -> Result<()> {
    let marks = import_marks(txn, table.id, earlier)?;
    txn.put(keys::import_marks(table.id, table.version), &Marks::of(&marks));
    Ok(())
}

/// What a run over `bundles` reads of a source. Refused where that is half rewritten.
pub(crate) fn input(
    records: &dyn Records,
    pin: &TablePin,
    bundles: &BundleSet,
    target: &TableName,
) -> Result<Input> {
    let source = records.require(&keys::table(pin.id))?;
    let marks = match source.kind {
        TableKind::Imported(_) => import_marks(records, pin.id, pin.version)?,
        TableKind::Target(_) => {
            let writers = Writers::load(records, pin.id)?;
            let reader = Reader { records, source: &source, writers: &writers, bundles, target };
            match reader.read(pin.version)? {
                Ok(marks) => marks,
                Err(_) => match reader.read(source.version)? {
                    Ok(_) => return Err(Problem::outdated(&pin.name)),
                    Err(refusal) => return Err(refusal),
                },
            }
        }
    };
    let marks = Marks::of(&within(&marks, bundles));
    Ok(Input { name: pin.name.clone(), id: pin.id, version: pin.version, marks })
}

struct Reader<'a> {
    records: &'a dyn Records,
    source: &'a Table,
    writers: &'a Writers,
    bundles: &'a BundleSet,
    target: &'a TableName,
}

impl Reader<'_> {
    /// The inner error is the refusal.
    fn read(&self, version: TableVersion) -> Result<Result<MarkMap>> {
        let partitions = |span| read::partitions(self.records, self.source, version, span);
        let held = partitions(span(self.bundles))?;
        let read = within(&makers(self.writers, &held), self.bundles);
        let whole = || Ok::<_, Problem>(makers(self.writers, &partitions(read::EVERY_BUNDLE)?));
        let is_update = self.source.name == *self.target;
        let found = if is_update {
            // It may take just what a run has left, which finishes that run with a mended function.
            // To take what the run has done would apply it twice, and hide that it is unfinished.
            let found = leftovers(self.writers, &whole()?);
            found.into_iter().find(|it| it.has_rows_in(&read))
        } else {
            let found = leftovers(self.writers, &read);
            let is_plain = found.iter().all(|it| it.matters_beside(&read));
            let beside = if is_plain { &read } else { &whole()? };
            found.into_iter().find(|it| it.matters_beside(beside))
        };
        let Some(first) = found else {
            let changes = || marks_by(self.writers, &held, Content::changed_by);
            return Ok(Ok(if is_update { read } else { changes() }));
        };
        let run = &self.writers.get(first.run).run;
        let hint = match self.writers.undoer(first.run) {
            Some(_) => format!("roll `{run}` back again, or run a function over those `--blocks`"),
            None => format!(
                "finish it with `rebundle resume {run}` or a new run over those `--blocks`, or undo \
                 it with `rebundle rollback {run}`"
            ),
        };
        Ok(Err(first.refusal(&self.source.name, self.writers).hint(hint)))
    }
}

/// A table whose rows come partly from a function that was meant to be replaced is no fit successor.
pub(crate) fn refuse_to_publish_a_mixture(records: &dyn Records, table: &Table) -> Result<()> {
    let writers = Writers::load(records, table.id)?;
    let held = read::partitions(records, table, table.version, read::EVERY_BUNDLE)?;
    let whole = makers(&writers, &held);
    let found = leftovers(&writers, &whole).into_iter().find(|it| it.matters_beside(&whole));
    found.map_or(Ok(()), |it| {
        let hint =
            "run a function over those `--blocks`, or pass `--allow-shrink` to publish it as it is";
        Err(it.refusal(&table.name, &writers).hint(hint))
    })
}

/// Bundles that a run or a rollback set out to replace, and did not.
struct Leftover {
    /// The run that should hold them, or the one that should not.
    run: RunSeq,
    is_rolled_back: bool,
    bundles: BundleSet,
}

impl Leftover {
    /// A run that holds no bundle has not mixed two functions' rows.
    fn matters_beside(&self, makers: &MarkMap) -> bool {
        self.is_rolled_back || self.has_rows_in(makers)
    }

    fn has_rows_in(&self, makers: &MarkMap) -> bool {
        makers.iter().any(|(_, maker)| *maker == self.run.0)
    }

    fn refusal(&self, table: &TableName, writers: &Writers) -> Problem {
        let (blocks, reason) = (list_ranges(self.bundles.ranges()), self.reason(writers));
        Problem::conflict(format!("`{table}` is half rewritten in blocks {blocks}: {reason}"))
    }

    fn reason(&self, writers: &Writers) -> String {
        let run = &writers.get(self.run).run;
        match writers.undoer(self.run) {
            Some(by) => format!("run `{}` has not undone the rows of `{run}` there", by.run),
            None => format!("run `{run}` has not replaced the older rows there"),
        }
    }
}

fn leftovers(writers: &Writers, makers: &MarkMap) -> Vec<Leftover> {
    let set = |marks: &mut dyn Iterator<Item = &Range<u64>>| {
        BundleSet::covering(marks.map(|&Range { start, end }| BlockRange { start, end }))
    };
    let undone = makers.iter().filter(|(_, maker)| writers.undoer(RunSeq(**maker)).is_some());
    let undone = undone.map(|(blocks, maker)| (RunSeq(*maker), blocks)).into_group_map();
    let undone = undone.into_iter().sorted_by_key(|(run, _)| *run).map(|(run, blocks)| Leftover {
        run,
        is_rolled_back: true,
        bundles: set(&mut blocks.into_iter()),
    });
    let unfinished = writers.standing().map(|(writer, recipe)| {
        // The same function over the same table makes no mixture, unless it builds on its own rows.
        let is_other = |maker: RunSeq| {
            recipe.is_update
                || writers.get(maker).recipe().is_none_or(|older| older.digest != recipe.digest)
        };
        let held = within(makers, &writer.bundles);
        let older = held.iter().filter(|(_, it)| **it < writer.seq.0 && is_other(RunSeq(**it)));
        let bundles = set(&mut older.map(|(blocks, _)| blocks));
        Leftover { run: writer.seq, is_rolled_back: false, bundles }
    });
    undone.chain(unfinished.filter(|it| !it.bundles.is_empty())).collect()
}

/// The bundles of a target that are half rewritten, and why.
pub(crate) fn half_rewritten(writers: &Writers, makers: &MarkMap) -> Vec<(String, BundleSet)> {
    let found = leftovers(writers, makers).into_iter().filter(|it| it.matters_beside(makers));
    found.map(|it| (it.reason(writers), it.bundles)).collect()
}
