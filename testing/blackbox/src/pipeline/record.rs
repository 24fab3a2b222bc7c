//! All that the teams sent and got back. The checker sees nothing else.

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use super::model::{Reach, Row, Rows, Step, Table};
use crate::record::{Fault, Time};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub seed: u64,
    /// Each team's calls, in the order in which they ended. Those between the backup and its
    /// restore are left out, so nothing may show that they were made.
    pub teams: Vec<Vec<Call>>,
    pub faults: Vec<Fault>,
    /// What went wrong outside any call, such as a node's panic.
    pub incidents: Vec<String>,
}

/// A command, from its first try until its outcome was known.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub begin: Time,
    pub end: Time,
    pub line: String,
    pub table: Table,
    pub act: Act,
    pub code: i32,
    /// The end of stderr, if the code is not zero.
    pub said: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, strum::IntoStaticStr)]
pub enum Act {
    /// All the rows of the version that it makes.
    Import(Rows),
    Run(Step),
    /// A run whose every bundle breaks a check that the table's first run gave.
    BadRun,
    /// With its counts `added`, `removed` and `bundles_changed`.
    Diff(Step, [u64; 3]),
    /// Of the table's newest standing run.
    Rollback,
    /// One try. If its outcome is unknown, it may act at any later time.
    Refresh {
        covers: Vec<Table>,
        /// By a cancel, or by a restore of the state.
        interrupted: bool,
        computed: u64,
    },
    Read(Rows),
    /// The blocks that it lists.
    Stale(Vec<Range<i64>>),
    /// `damaged` is whether the client has spoilt a file, and not repaired it.
    Verify {
        damaged: bool,
    },
    Repair,
    /// By an analyst who is revoked, or may not write the table.
    Forbidden,
}
