//! What a run would change in its table.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::checks::TableChecks;
use crate::inspection::Question;
use crate::schema::{Column, ColumnKind, ColumnType};
use crate::table::SourceFile;
use crate::worker_link::Failure;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Diff {
    /// Rows count as often as they come. A changed one is both removed and added.
    #[schema(required = false)]
    pub added: u64,
    #[schema(required = false)]
    pub removed: u64,
    #[schema(required = false)]
    pub bundles_changed: u64,
    #[schema(required = false)]
    pub samples: Samples,
    /// Bundles whose new rows would fail a check. The other counts include them.
    #[schema(required = false)]
    pub bundles_failing_checks: u64,
    /// Of one of those.
    pub failed_check: Option<Failure>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Samples {
    pub added: SampleRows,
    pub removed: SampleRows,
}

/// Each row has its values as text, by column.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SampleRows(pub Vec<BTreeMap<String, Option<String>>>);

impl SampleRows {
    /// It is full at this many rows, or bytes.
    pub const MOST_ROWS: usize = 10;
    const MOST_BYTES: usize = 16 << 10;

    pub fn is_full(&self) -> bool {
        let cells = self.0.iter().flatten();
        let bytes = cells.map(|(name, value)| name.len() + value.as_ref().map_or(0, String::len));
        self.0.len() >= Self::MOST_ROWS || bytes.sum::<usize>() >= Self::MOST_BYTES
    }

    fn fill(&mut self, more: Self) {
        for row in more.0 {
            if !self.is_full() {
                self.0.push(row);
            }
        }
    }
}

impl Diff {
    pub fn merge(&mut self, other: Self) {
        self.added += other.added;
        self.removed += other.removed;
        self.bundles_changed += other.bundles_changed;
        self.samples.added.fill(other.samples.added);
        self.samples.removed.fill(other.samples.removed);
        self.bundles_failing_checks += other.bundles_failing_checks;
        self.failed_check = self.failed_check.take().or(other.failed_check);
    }
}

/// Compares the rows that one bundle holds with those that would replace them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiffRows {
    /// For the new rows. All of its columns are compared, but for the `stamps`.
    pub checks: TableChecks,
    pub stamps: Vec<String>,
    pub held: Vec<SourceFile>,
    /// The table's, whose kinds say which numbers its words are.
    pub held_columns: Vec<Column>,
    pub new: Vec<SourceFile>,
    pub samples_added: bool,
    pub samples_removed: bool,
}

/// Each word that is signed in only one of the two, as its places in the `new` columns from the top down.
pub fn changes_of_sign(old: &[Column], new: &[Column]) -> Vec<Vec<usize>> {
    let inner = |column: &Column| match &column.ty {
        ColumnType::Struct(fields) => fields.clone(),
        ColumnType::List(element) => vec![Column::clone(element)],
        ColumnType::Map { key, value } => vec![Column::clone(key), Column::clone(value)],
        _ => Vec::new(),
    };
    let is_signed = |column: &Column| column.kind == Some(ColumnKind::Int256);
    let mut paths = Vec::new();
    for (place, new) in new.iter().enumerate() {
        let Some(old) = old.iter().find(|it| it.name == new.name) else { continue };
        paths.extend((is_signed(old) != is_signed(new)).then(|| vec![place]));
        let below = changes_of_sign(&inner(old), &inner(new));
        paths.extend(below.into_iter().map(|path| [vec![place], path].concat()));
    }
    paths
}

impl Question for DiffRows {
    type Facts = Diff;
}
