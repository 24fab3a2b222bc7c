//! A table, with its columns and totals.

use rebundle_model::api::tables::TableSummary;
use rebundle_model::checks::Checks;
use rebundle_model::schema::{Column, Columns, SourceColumn};
use rebundle_model::table::{TablePin, TableVersion};
use rebundle_model::{BlockRange, RunId, RunSeq, TableId, TableName, UnixMillis};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Content;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Table {
    pub id: TableId,
    pub name: TableName,
    pub kind: TableKind,
    pub block_column: String,
    pub version: TableVersion,
    pub changed_at: UnixMillis,
    /// The oldest version that can still be read. Each later one has its [`Step`](super::Step).
    pub oldest: TableVersion,
    pub totals: Totals,
    /// Set once the table has lost its name. Its files stay for the retention time.
    pub retired: Option<Retired>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TableKind {
    Imported(Vec<SourceColumn>),
    Target(Target),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Target {
    /// Oldest first, and never empty. Each has all columns of the first.
    pub schemas: Vec<Schema>,
    /// Counts those that runs have reserved, which no schema may have.
    pub last_field_id: i32,
    pub newest_run: RunId,
    /// Rises whenever a user's run opens or settles a job, so no bundle's recipe changes without it.
    #[serde(default)]
    pub turn: u64,
    /// Its published Iceberg metadata must reach this version. Later ones are commits of unfinished runs.
    #[serde(default)]
    pub due: TableVersion,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inherited_checks: Vec<InheritedChecks>,
    /// The undos that have left bundles absent, each with their span.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cleared: Vec<(RunSeq, BlockRange)>,
    /// The stage that last published it, whose name tags that version for Iceberg's readers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub published_as: Option<(rebundle_model::StageName, TableVersion)>,
}

/// What a table kept when another was published over it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct InheritedChecks {
    pub from: TableId,
    /// The published table's newest run then. Only a later one can drop them.
    pub after: RunSeq,
    pub checks: Checks,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Schema {
    pub since: TableVersion,
    pub columns: Vec<Column>,
    /// An apply has put them in the order of this run's output. That lasts while the run stands.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ordered_by: Option<RunSeq>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Totals {
    pub bundles: u64,
    pub files: u64,
    pub rows: u64,
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Retired {
    pub at: UnixMillis,
    /// The newest run of the table that was published over this one. None after a drop.
    pub successor: Option<RunId>,
}

/// The restores of the state that a target has been through, oldest first. Each makes its later versions anew.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TableEras(pub Vec<TableEra>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TableEra {
    /// The table's version when the era began.
    pub after: TableVersion,
    /// How often the state had been restored.
    pub restores: u16,
}

impl TableEras {
    /// A number that no forgotten version of the same number had.
    pub fn of(&self, version: TableVersion) -> u16 {
        self.0.iter().rfind(|it| it.after < version).map_or(0, |it| it.restores)
    }
}

impl Table {
    pub fn pin(&self) -> TablePin {
        let columns = match &self.kind {
            TableKind::Imported(columns) => Columns::Imported(columns.clone()),
            TableKind::Target(target) => Columns::Target(target.columns().to_vec()),
        };
        TablePin {
            name: self.name.clone(),
            id: self.id,
            version: self.version,
            columns,
            block_column: self.block_column.clone(),
        }
    }

    pub fn summary(&self) -> TableSummary {
        let Totals { bundles, files, rows, bytes } = self.totals;
        TableSummary { pin: self.pin(), bundles, files, rows, bytes }
    }

    pub fn retains(&self, version: TableVersion) -> bool {
        (self.oldest..=self.version).contains(&version)
    }

    /// The last version up to this one in which its columns changed places.
    pub(crate) fn reordered_in(&self, version: TableVersion) -> Option<TableVersion> {
        let TableKind::Target(target) = &self.kind else { return None };
        let shared = |own: &Schema, other: &Schema| {
            let ids = own.columns.iter().map(|it| it.id);
            Vec::from_iter(ids.filter(|id| other.columns.iter().any(|it| it.id == *id)))
        };
        // Only an apply or the undo of one moves any, which spares most tables the comparison.
        let first = target.schemas.iter().position(|it| it.ordered_by.is_some())?;
        let mut steps = target.schemas[first - 1..].windows(2).filter(|it| it[1].since <= version);
        steps.rfind(|it| shared(&it[0], &it[1]) != shared(&it[1], &it[0])).map(|it| it[1].since)
    }

    pub fn is_import(&self) -> bool {
        matches!(self.kind, TableKind::Imported(_))
    }

    pub fn is_lookup(&self) -> bool {
        self.block_column == rebundle_model::table::NO_BLOCK_COLUMN
    }
}

impl Totals {
    pub(crate) fn swap(&mut self, old: Option<&Content>, new: Option<&Content>) {
        if let Some(old) = old {
            self.bundles -= 1;
            self.files -= old.files.len() as u64;
            self.rows -= old.rows();
            self.bytes -= old.bytes();
        }
        if let Some(new) = new {
            self.bundles += 1;
            self.files += new.files.len() as u64;
            self.rows += new.rows();
            self.bytes += new.bytes();
        }
    }
}

impl Target {
    pub(crate) fn note_cleared(&mut self, by: RunSeq, mut blocks: BlockRange) {
        for (_, known) in self.cleared.iter().filter(|it| it.0 == by) {
            (blocks.start, blocks.end) = (blocks.start.min(known.start), blocks.end.max(known.end));
        }
        self.cleared
            .retain(|(seq, its)| *seq > by || its.start < blocks.start || its.end > blocks.end);
        self.cleared.push((by, blocks));
    }

    pub fn columns(&self) -> &[Column] {
        &self.schemas.last().expect("a target has a schema").columns
    }
}
