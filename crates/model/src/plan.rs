//! A checked function, and everything else that a worker needs to run it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::checks::TableChecks;
use crate::replay::ReplayStep;
use crate::schema::Column;
use crate::stages::Stage;
use crate::table::{SourceFile, TablePin, WholeInput};
use crate::{BUNDLE_BLOCKS, RunId, TableId, UnixMillis};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Language {
    Sql,
    Python,
}

/// Whose rules a function's SQL follows.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    strum::Display,
    strum::EnumString,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Dialect {
    #[default]
    Default,
    /// With Dune's additions.
    Trino,
}

impl Dialect {
    /// Rises, to two past every value so far, with each release in which the same function can give other rows.
    /// A Python function has that of its `SOURCE`, or else the default one.
    pub const fn meaning(self) -> u32 {
        match self {
            Self::Default | Self::Trino => 9,
        }
    }

    /// Of a run that an earlier release accepted, and this one finishes. Its rows are this one's, but its
    /// columns have that one's marks.
    pub const fn resumed_meaning(self) -> u32 {
        self.meaning() - 1
    }

    pub fn is_default(&self) -> bool {
        *self == Self::Default
    }
}

/// A function as the analyst wrote it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Function {
    pub language: Language,
    pub text: String,
    /// ABI JSON files that SQL refers to, by name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub abis: BTreeMap<String, String>,
    /// The value of each `$name` in SQL. Plain numbers and `0x` hex are read as in SQL, and all else
    /// is text.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub params: BTreeMap<String, String>,
    /// Holds each table that SQL names without one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub namespace: Option<String>,
    /// Of its SQL, or of a Python function's `SOURCE`.
    #[serde(default, skip_serializing_if = "Dialect::is_default")]
    pub dialect: Dialect,
}

impl Function {
    pub fn new(language: Language, text: impl Into<String>) -> Self {
        let (abis, params, namespace, dialect) = Default::default();
        Self { language, text: text.into(), abis, params, namespace, dialect }
    }

    /// A query with the same ABI files, parameters, namespace and dialect, such as its `SOURCE`.
    pub fn with_sql(&self, text: &str) -> Self {
        Self { language: Language::Sql, text: text.to_owned(), ..self.clone() }
    }

    /// Of its text, ABI files and parameters.
    pub fn bytes(&self) -> usize {
        let abis = self.abis.iter().chain(&self.params).map(|(name, text)| name.len() + text.len());
        self.text.len() + abis.sum::<usize>()
    }
}

/// Where a bundle's input may be cut without changing the function's output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Splitting {
    /// Anywhere. There is one source, and a position is a row's ordinal in the bundle's files
    /// laid end to end, rows of other bundles included.
    Rows,
    /// Between blocks. A position is a block's offset in the bundle.
    Blocks,
    /// Nowhere. The only span is `0..1`.
    Never,
}

impl Splitting {
    /// Whether `--per-bundle` can have a say in the rows of a function that is cut like this.
    pub fn minds_bundles(self, language: Language, has_query: bool) -> bool {
        self == Self::Never && (language == Language::Sql || has_query)
    }

    /// What its positions count in a task that is, or is not, cut [by blocks](crate::worker_link::Task::by_blocks).
    pub fn unit(self, by_blocks: bool) -> Self {
        if by_blocks { Self::Blocks } else { self }
    }

    /// The same, but never inside a block.
    pub fn between_blocks(self) -> Self {
        if self == Self::Rows { Self::Blocks } else { self }
    }

    /// The length of a bundle's input. Never zero, so that an empty input has a result too.
    pub fn extent<'a>(self, files: impl IntoIterator<Item = &'a SourceFile>) -> u64 {
        match self {
            Self::Rows => files.into_iter().map(|file| file.rows).sum::<u64>().max(1),
            Self::Blocks => BUNDLE_BLOCKS,
            Self::Never => 1,
        }
    }
}

/// Fixed when a run opens. Every attempt of the run, however late, works from the same one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunPlan {
    pub run: RunId,
    pub function: Function,
    /// What the check fixed for a Python function: its dependencies and the columns that it reads.
    pub lock: Option<String>,
    pub splitting: Splitting,
    /// The tables that a job reads its own bundle of.
    pub sources: Vec<TablePin>,
    pub whole: Vec<WholeInput>,
    /// None if no job needs another's rows.
    pub stages: Vec<Stage>,
    pub target: TableId,
    /// The output's columns, in the target's order and with its field IDs.
    pub columns: Vec<Column>,
    pub block_column: String,
    /// What `now()` returns.
    pub submitted_at: UnixMillis,
    /// How long a function may go without taking input or giving output.
    #[serde(with = "humantime_serde")]
    pub task_timeout: Duration,
    /// If there are any, a job runs these in the place of `function`, and the tables are all of theirs.
    pub replay: Vec<ReplayStep>,
    /// For the rows that a job would commit.
    pub checks: Option<TableChecks>,
    /// Its `target` never comes to exist.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_diff: bool,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::release::RELEASE;

    /// If a release's fixes give any function other rows, raise its dialect's meaning. Either way, name it here.
    #[test]
    fn each_release_chooses_its_meanings() {
        let chosen = (RELEASE, Dialect::Default.meaning(), Dialect::Trino.meaning());
        assert_eq!(chosen, ("0.9.0", 9, 9));
    }
}
