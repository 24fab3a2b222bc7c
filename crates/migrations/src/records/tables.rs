//! Tables, and the logs of their names' edits.

use rebundle_model::table::TableVersion;
use rebundle_model::{RunId, TableId, TableName, UnixMillis};
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::keys;
use crate::Result;
use crate::txn::{Txn, under};

#[derive(Clone, Deserialize)]
pub struct Table {
    pub id: TableId,
    pub name: TableName,
    kind: Kind,
    pub version: TableVersion,
    /// The oldest version that can still be read.
    pub oldest: TableVersion,
    /// Set once the table has lost its name.
    pub retired: Option<Retired>,
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Imported(Vec<SourceColumn>),
    Target(IgnoredAny),
}

#[derive(Clone, Deserialize)]
pub struct SourceColumn {
    pub name: String,
    #[serde(rename = "type")]
    pub ty: String,
    #[serde(default)]
    pub raw_bytes: bool,
    pub kind: Option<String>,
}

#[derive(Clone, Deserialize)]
pub struct Retired {
    pub at: UnixMillis,
    /// The newest run of the table that was published over this one. None after a drop.
    pub successor: Option<RunId>,
}

impl Table {
    pub fn find(txn: &Txn, id: TableId) -> Result<Option<Self>> {
        txn.find(&keys::table(id))
    }

    pub fn find_whole(txn: &Txn, id: TableId) -> Result<Option<Self>> {
        Ok(Self::find(txn, id)?.filter(Self::is_whole))
    }

    pub fn named(txn: &Txn, name: &TableName) -> Result<Option<Self>> {
        txn.find(&format!("name/{name}"))?.map(|id| txn.require(&keys::table(id))).transpose()
    }

    /// None for a target.
    pub fn imported_columns(&self) -> Option<&[SourceColumn]> {
        if let Kind::Imported(columns) = &self.kind { Some(columns) } else { None }
    }

    pub fn is_import(&self) -> bool {
        self.imported_columns().is_some()
    }

    pub fn retains(&self, version: TableVersion) -> bool {
        (self.oldest..=self.version).contains(&version)
    }

    /// Until its purge begins.
    pub fn is_whole(&self) -> bool {
        self.retains(self.version)
    }
}

/// What to call a table of which no record has the name.
pub fn purged_name(id: TableId) -> Result<TableName> {
    format!("purged_{}", id.0.simple()).parse()
}

#[derive(Deserialize)]
pub struct Edit {
    pub revision: u64,
    pub table: TableId,
    pub kind: EditKind,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EditKind {
    Dropped,
    Published { from: TableName, replaced: Option<TableId> },
    FirstImport,
    Imported { before: TableVersion },
    Declared(IgnoredAny),
}

impl Edit {
    /// Oldest first.
    pub fn all(txn: &Txn, name: &TableName) -> Result<Vec<Self>> {
        txn.all(under(&format!("edit/{name}")))
    }
}
