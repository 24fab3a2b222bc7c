//! What each bundle of a target was made from.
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

use std::collections::BTreeSet;
use std::ops::Range;

use itertools::Itertools;
use rangemap::RangeMap;
use rebundle_model::api::undo::InputVersion;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::{SourceFile, TablePin, TableVersion};
use rebundle_model::{BlockRange, BundleId, BundleSet, Problem, RunSeq, TableId, TableName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::lineage::ancestry::Ancestry;
use crate::lineage::history::{History, overlap};
use crate::lineage::mixtures;
use crate::lineage::mixtures::Leftover;
use crate::state::records::{Table, TableKind};
use crate::state::store::Typed;
use crate::state::summaries::{self, Extent};
use crate::state::txn::Txn;
use crate::state::{keys, listings};
use crate::views::read;
use crate::{Records, Result};

/// One source as a run read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Input {
    pub name: TableName,
    pub id: TableId,
    pub version: TableVersion,
    /// Over the run's own blocks. Where it is unknown what was read, there is none.
    pub marks: Marks,
    /// The targets behind the rows that it read, and this one unless it is the run's own.
    #[serde(default, skip_serializing_if = "Ancestry::is_empty")]
    pub ancestry: Ancestry,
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

    /// Whether `other`, which was read over `bundles`, found the same rows there.
    pub(crate) fn has_same_rows(&self, other: &Self, bundles: &BundleSet) -> bool {
        self.id == other.id && within(&self.marks.map(), bundles) == other.marks.map()
    }

    /// Those of `bundles` in which `other` found the same rows of the same table.
    pub(crate) fn shared_with(&self, other: &Self, bundles: &BundleSet) -> BundleSet {
        let is_same =
            |it: &BundleId| self.id == other.id && self.mark_of(*it) == other.mark_of(*it);
        bundles.iter().filter(is_same).collect()
    }

    pub fn shown(&self) -> InputVersion {
        InputVersion { table: self.name.clone(), version: self.version }
    }

    /// The table that a function would now read in its place: what has the name that was read or,
    /// if nothing has, the name that the table was given since.
    pub(crate) fn table_now(&self, records: &dyn Records) -> Result<Option<Table>> {
        if let Some(table) = read::find_table(records, &self.name)? {
            return Ok(Some(table));
        }
        let read = read::table_with_id(records, self.id)?;
        read.map_or(Ok(None), |read| read::find_table(records, &read.name))
    }
}

pub(crate) fn within(marks: &MarkMap, bundles: &BundleSet) -> MarkMap {
    let mut clipped = MarkMap::new();
    for &BlockRange { start, end } in bundles.ranges() {
        for (blocks, mark) in marks.overlapping(start..end) {
            clipped.insert(overlap(blocks, &(start..end)), *mark);
        }
    }
    clipped
}

pub(crate) fn marked(bundles: &BundleSet, run: RunSeq) -> MarkMap {
    bundles.ranges().iter().map(|it| (it.start..it.end, run.0)).collect()
}

/// Those of `bundles` that have this mark.
pub(crate) fn with_mark(marks: &MarkMap, run: RunSeq, bundles: &BundleSet) -> BundleSet {
    bundles_of(&within(marks, bundles).into_iter().filter(|(_, mark)| *mark == run.0).collect())
}

/// Those that have a mark.
pub(crate) fn bundles_of(marks: &MarkMap) -> BundleSet {
    BundleSet::covering(marks.iter().map(|(&Range { start, end }, _)| BlockRange { start, end }))
}

/// From single bundles, in block order.
pub(crate) fn joined(marks: impl Iterator<Item = (BundleId, u64)>) -> MarkMap {
    let marked = marks.map(|(bundle, mark)| (bundle.blocks(), mark));
    let joined = marked.map(|(blocks, mark)| (blocks.start..blocks.end, mark)).coalesce(|a, b| {
        if (a.0.end, a.1) == (b.0.start, b.1) { Ok((a.0.start..b.0.end, a.1)) } else { Err((a, b)) }
    });
    joined.collect()
}

/// Of a table's current version.
pub(crate) fn marks(records: &dyn Records, table: &Table) -> Result<MarkMap> {
    if matches!(table.kind, TableKind::Imported(_)) {
        return import_marks(records, table.id, table.version);
    }
    let held = summaries::current(records, table)?;
    Ok(History::load(records, table.id)?.marks(&held, Extent::changed_by))
}

/// A version with no record of its marks, such as the first, marks all its bundles itself.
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

/// Whether a file gives the same values in both versions of a source. Other files may have brought a
/// new column, a wider integer, or the first values of a column that had no type.
fn reads_alike(old: &Table, new: &Table) -> bool {
    let (TableKind::Imported(before), TableKind::Imported(after)) = (&old.kind, &new.kind) else {
        panic!("a target was imported")
    };
    let is_integer = |it: &SourceColumn| {
        it.ty
            .trim_start_matches('U')
            .strip_prefix("Int")
            .is_some_and(|bits| bits.parse::<u8>().is_ok())
    };
    let is_kept = |column: &SourceColumn| {
        after.iter().filter(|it| it.name == column.name).any(|it| {
            it.reads_like(column) || column.ty == "Null" || (is_integer(it) && is_integer(column))
        })
    };
    old.block_column == new.block_column && before.iter().all(is_kept)
}

/// Marks the bundles whose rows differ between a source's `old` version and its `new` one.
pub(crate) fn mark_import(txn: &mut Txn, old: &Table, new: &Table) -> Result<()> {
    let covered = txn.require(&keys::imported_bundles(new.id, new.version))?;
    let identify = |files: Vec<SourceFile>| -> BTreeSet<_> {
        files.into_iter().map(|file| (file.blocks, file.bucket, file.key, file.etag)).collect()
    };
    let mut marks: MarkMap =
        covered.ranges().iter().map(|it| (it.start..it.end, new.version.0)).collect();
    if reads_alike(old, new) {
        let mut kept = within(&import_marks(txn, old.id, old.version)?, &covered);
        let [before, after] =
            listings::unshared(txn, new.id, [old.version, new.version])?.map(identify);
        let changed = BundleSet::covering(before.symmetric_difference(&after).map(|file| file.0));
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
    let input = |marks: MarkMap, ancestry| Input {
        name: pin.name.clone(),
        id: pin.id,
        version: pin.version,
        marks: Marks::of(&within(&marks, bundles)),
        ancestry,
    };
    if matches!(source.kind, TableKind::Imported(_)) {
        return Ok(input(import_marks(records, pin.id, pin.version)?, Ancestry::default()));
    }
    let history = History::load(records, pin.id)?;
    let is_update = source.name == *target;
    let is_excused = |it: &Leftover| is_update && it.is_of_an_update(&history);
    // The inner error is the refusal.
    let read = |version| -> Result<Result<_>> {
        let held = summaries::at(records, &source, version, bundles)?;
        let bases = history.bases(&held);
        let found = mixtures::leftovers(records, &history, &bases, version)?;
        Ok(match found.iter().find(|it| !is_excused(it)) {
            Some(leftover) => Err(leftover.refusal(&history, &source.name)),
            None => Ok((held, bases)),
        })
    };
    let Ok((held, bases)) = read(pin.version)? else {
        return Err(read(source.version)?.err().unwrap_or(Problem::outdated(&pin.name)));
    };
    let ancestry = Ancestry::behind(records, &history, &bases)?;
    if is_update {
        return Ok(input(history.marks(&held, Extent::maker), ancestry));
    }
    let input = input(history.marks(&held, Extent::changed_by), Ancestry::default());
    Ok(Input { ancestry: ancestry.and(&input, bundles), ..input })
}
