//! What the rows of a table must satisfy: unique keys, and conditions on each row.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::api::runs::FunctionRun;
use crate::inspection::Question;
use crate::schema::Column;
use crate::table::{NO_BLOCK_COLUMN, SourceFile};
use crate::worker_link::Failure;
use crate::{BlockSet, Problem, UnixMillis};

/// The most keys and conditions that bind one run, and the most bytes in them all.
pub const MAX_CHECKS: (usize, usize) = (64, 64 << 10);
pub const DROP_HINT: &str = "a run with `--drop-checks` ends the checks that a table keeps";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Checks {
    /// The columns of each key. In a table with blocks, a key has the block column or starts with a hash.
    pub unique: Vec<Vec<String>>,
    /// SQL conditions.
    pub check: Vec<String>,
}

/// For each output column that is a copy of hashes, the places of their sources and their columns there.
pub type CopiedHashes = BTreeMap<String, Vec<(usize, String)>>;

impl Checks {
    pub fn is_empty(&self) -> bool {
        self.unique.is_empty() && self.check.is_empty()
    }

    /// Both, with none twice.
    #[must_use]
    pub fn and(mut self, more: &Self) -> Self {
        for key in &more.unique {
            if self.unique.iter().all(|it| BTreeSet::from_iter(it) != BTreeSet::from_iter(key)) {
                self.unique.push(key.clone());
            }
        }
        for condition in &more.check {
            if !self.check.contains(condition) {
                self.check.push(condition.clone());
            }
        }
        self
    }

    pub fn refuse_too_many(&self) -> Result<(), Problem> {
        let count = self.unique.len() + self.check.len();
        let bytes: usize = self.unique.iter().flatten().chain(&self.check).map(String::len).sum();
        let (most, most_bytes) = MAX_CHECKS;
        if count <= most && bytes <= most_bytes {
            return Ok(());
        }
        Err(Problem::invalid(format!(
            "the run has {count} checks of {bytes} bytes, and the limits are {most} and {most_bytes}"
        ))
        .hint(format!("join conditions with AND; {DROP_HINT}")))
    }

    /// The keys whose rows only their first column, a hash, keeps within one bundle.
    pub fn hash_keys(&self, block_column: &str) -> impl Iterator<Item = &Vec<String>> {
        self.unique.iter().filter(move |key| lacks_block(key, block_column))
    }

    /// Moves a hash to the front of each key that needs one.
    pub fn led_by(mut self, hashes: &CopiedHashes, block_column: &str) -> Result<Self, Problem> {
        for key in self.unique.iter_mut().filter(|key| lacks_block(key, block_column)) {
            let hash = key.iter().position(|it| hashes.contains_key(it)).ok_or_else(|| {
                let why = "it lacks the block column, and a transaction's or block's hash that SQL \
                           copies from its own bundle";
                uncheckable(key, why, block_column)
            })?;
            key[..=hash].rotate_right(1);
        }
        Ok(self)
    }
}

fn lacks_block(key: &[String], block_column: &str) -> bool {
    block_column != NO_BLOCK_COLUMN && key.iter().all(|it| it != block_column)
}

pub fn uncheckable(key: &[String], why: &str, block_column: &str) -> Problem {
    let key = key.join(",");
    Problem::invalid(format!("the key `{key}` cannot be checked across bundles: {why}"))
        .hint(format!("use `--unique {block_column},{key}`, which a model gives after `-- rebundle:` in its first line; {DROP_HINT}"))
}

impl FunctionRun {
    pub fn own_checks(&self) -> Checks {
        Checks { unique: self.unique.clone(), check: self.check.clone() }
    }

    /// All that bind it, in a table that has `kept` those.
    pub fn checks(&self, kept: &Checks) -> Checks {
        if self.drop_checks { Checks::default() } else { kept.clone() }.and(&self.own_checks())
    }
}

/// Checks, with all that it takes to try them on rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableChecks {
    pub checks: Checks,
    /// Those that the rows lack are null.
    pub columns: Vec<Column>,
    pub block_column: String,
    /// What `now()` returns.
    pub now: UnixMillis,
}

/// Tries checks on the files of a target.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckRows {
    pub checks: TableChecks,
    /// Keys are compared within each.
    pub groups: Vec<Vec<SourceFile>>,
    /// If set, no key can be repeated outside these blocks.
    pub repeats_in: Option<BlockSet>,
}

impl Question for CheckRows {
    /// The first, if there is any.
    type Facts = Vec<Failure>;
}
