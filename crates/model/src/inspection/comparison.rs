//! The comparison of a bundle's rows with those that would replace them.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Question;
use crate::BlockSet;
use crate::job::DataFile;
use crate::schema::Column;

/// Why only their output can show that new rows lack none of the old ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unproven {
    /// A clause, such as "nothing says that `logs` is complete".
    pub cause: String,
    /// A clause with the commands that make the comparison needless.
    pub way_on: String,
}

/// Finds what the new rows of some bundles lack of their held ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompareRows {
    pub bundles: Vec<Sides>,
    /// As in [`CheckFiles`](super::CheckFiles).
    pub patience: Option<Duration>,
}

impl Question for CompareRows {
    /// By [`Sides::key`].
    type Facts = BTreeMap<String, Difference>;
}

/// A bundle's held rows, and those that would replace them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sides {
    /// Stands for all the rest.
    pub key: String,
    pub held: Side,
    pub new: Side,
    pub kept: KeptRows,
}

impl Sides {
    pub fn files(&self) -> impl Iterator<Item = &DataFile> {
        self.held.files.iter().chain(&self.new.files)
    }

    pub fn bytes(&self) -> u64 {
        self.files().map(|it| it.bytes).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Side {
    pub files: Vec<DataFile>,
    /// Without one, all rows count as block 0's.
    pub block_column: Option<Column>,
}

impl Side {
    pub fn has(&self, key: &str) -> bool {
        self.files.iter().any(|it| it.key == key)
    }
}

/// Each held row must be among the new ones, at least as often.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptRows {
    /// The columns that are compared, as the held files have them.
    pub held: Vec<Column>,
    /// The same, as the new files have them.
    pub new: Vec<Column>,
    /// The held rows of these blocks may go.
    pub except: BlockSet,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Difference {
    Found {
        /// The block of a row that had to be [kept](Sides::kept), and is not.
        lost: Option<u64>,
    },
    /// The file with this key is lost or damaged.
    Unreadable(String),
}
