//! The catalog's decisions: tables, run order, write-job outcomes and what may be deleted.
//!
//! [`Catalog::step`] takes the time, the durable [`Records`] and an [`Event`], and returns
//! [`Action`]s. It keeps in memory only what is in flight, so neither its size nor its recovery
//! grows with history. The server and the simulator drive the same code.
//!
//! [`read`] answers users' questions and [`collect`] judges files, each from one snapshot.

mod commands;
mod guards;
pub mod inspections;
mod lineage;
mod machine;
mod messages;
pub mod migrations;
mod state;
mod views;

use rebundle_model::{Problem, ProblemKind};

pub use commands::commit::read_ahead;
pub use commands::reservations::newest as newest_seq;
pub use commands::tables::{PagedImport, refuse_if_written};
pub use commands::{
    block_hashes, censuses, checksums, collect, faults, kinds, late_counts, restore, restored,
};
pub use guards::staged::{Lookup, Sighting};
pub use guards::{chains, columns, erasure, redo};
pub use lineage::{coverage, inputs, writers};
pub use machine::{Catalog, Config};
pub use messages::{Action, Answer, CheckId, Command, Edit, Event, Note, Peer};
pub use state::long_reads::{LongRead, LongReadResult, RECORDS_PER_TURN};
#[cfg(feature = "sabotage")]
pub use state::probes::Sabotage;
pub use state::probes::{Rare, Sabotaged};
pub use state::store::Records;
pub use state::{records, summaries};
pub use views::{fates, read, repairs};

/// A refusal, or with [`ProblemKind::Unavailable`] a failure to read the records.
pub type Result<T> = std::result::Result<T, Problem>;

/// Tells a refusal, which is an answer, from a failed read, which ends the transaction.
fn unless_unreadable<T>(answer: Result<T>) -> Result<Result<T>> {
    match answer {
        Err(problem) if problem.kind == ProblemKind::Unavailable => Err(problem),
        answer => Ok(answer),
    }
}
