//! A run's inputs, and the marks of the rows that it read.
//!
//! A source's bundle has a *mark* that stands for its rows: in a target, the run that last changed
//! them; in an import, the version that last changed its files. Neighbours mostly share one, so marks
//! are kept as ranges. They outlive the versions that they speak of.

use std::collections::BTreeMap;
use std::ops::Range;

use derive_more::{From, Into};
use itertools::Itertools;
use rangemap::RangeMap;
use rebundle_model::api::undo::InputVersion;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockRange, BundleId, BundleSet, RunSeq, TableId, TableName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::state::ancestry::Ancestry;
use crate::state::records::Table;
use crate::state::txn::Txn;
use crate::state::versioned::{self, Versioned};
use crate::state::{keys, load, stages, succession};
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
    /// In a union of different chains, the blocks of its arm. No others were read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub span: Option<BlockRange>,
    /// The run and this table were in a stage, in which the table stood for `name`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_staged: bool,
    /// The last version by then in which its columns had changed places.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reordered_in: Option<TableVersion>,
}

/// In block order. A bundle that the table lacks has no mark.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Marks(Vec<Marked>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Marked {
    blocks: BlockRange,
    mark: u64,
}

/// Those of one version of an import.
#[derive(Serialize, Deserialize, ToSchema, From, Into)]
pub struct MarksRecord(Versioned<Marked>);

impl versioned::Record for MarksRecord {
    type Entry = Marked;
}

/// From blocks to their mark.
pub(crate) type MarkMap = RangeMap<u64, u64>;

impl Marks {
    pub(crate) fn load(
        records: &dyn Records,
        import: TableId,
        version: TableVersion,
    ) -> Result<Option<Self>> {
        Ok(versioned::load(records, |it| keys::import_marks(import, it), version)?.map(Self))
    }

    /// For the version that `import` has.
    pub(crate) fn store(&self, txn: &mut Txn, import: &Table) -> Result<()> {
        versioned::store(txn, |it| keys::import_marks(import.id, it), import.version, &self.0)
    }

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
    /// The blocks that its arm could read.
    pub(crate) fn read(&self) -> BlockRange {
        self.span.unwrap_or(BlockRange { start: 0, end: u64::MAX })
    }

    /// Those that the table had.
    pub(crate) fn bundles(&self) -> BundleSet {
        bundles_of(&self.marks.map())
    }

    pub fn mark_of(&self, bundle: BundleId) -> Option<u64> {
        let (block, Marks(marks)) = (bundle.first_block(), &self.marks);
        let next = marks.get(marks.partition_point(|it| it.blocks.end <= block))?;
        (next.blocks.start <= block).then_some(next.mark)
    }

    /// Those of `bundles` in which `other` found the same rows of the same table.
    pub(crate) fn shared_with(&self, other: &Self, bundles: &BundleSet) -> BundleSet {
        let is_same =
            |it: &BundleId| self.id == other.id && self.mark_of(*it) == other.mark_of(*it);
        bundles.iter().filter(is_same).collect()
    }

    pub fn shown(&self, records: &dyn Records) -> Result<InputVersion> {
        let table = self.in_stage(records)?.map_or_else(|| self.name.clone(), |it| it.name);
        Ok(InputVersion { table, version: self.version })
    }

    /// The table that a function would now read in its place: what has the name that was read or,
    /// if nothing has, what has become of that table.
    pub(crate) fn table_now(&self, records: &dyn Records) -> Result<Option<Table>> {
        if let Some(table) = self.in_stage(records)? {
            return Ok(Some(table));
        } else if let Some(table) = load::find_table(records, &self.name)? {
            return Ok(Some(table));
        }
        self.living(records)
    }

    /// The table that was read, while it and its reader are in their stage.
    pub(crate) fn in_stage(&self, records: &dyn Records) -> Result<Option<Table>> {
        match self.is_staged.then(|| load::table_with_id(records, self.id)).transpose()?.flatten() {
            Some(table) if stages::stands_for(records, &table, &self.name)? => Ok(Some(table)),
            _ => Ok(None),
        }
    }

    /// What has become of that table. Production does not follow one that has gone back into its stage.
    pub(crate) fn living(&self, records: &dyn Records) -> Result<Option<Table>> {
        match succession::living(records, self.id, &self.name)? {
            Some(table) if stages::stands_for(records, &table, &self.name)? => Ok(None),
            found => Ok(found),
        }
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

pub(crate) fn by_mark(marks: &MarkMap) -> BTreeMap<u64, BundleSet> {
    let ranges = marks.iter().map(|(&Range { start, end }, &it)| (it, BlockRange { start, end }));
    ranges
        .into_group_map()
        .into_iter()
        .map(|(mark, its)| (mark, BundleSet::covering(its)))
        .collect()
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

pub(crate) fn overlap(a: &Range<u64>, b: &Range<u64>) -> Range<u64> {
    a.start.max(b.start)..a.end.min(b.end)
}
