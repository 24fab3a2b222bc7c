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
mod panics;
mod state;
mod views;

use rebundle_model::{Problem, ProblemKind};

pub use commands::commit::read_ahead;
pub use commands::config::Config;
pub use commands::requests::{Answer, Command, Edit};
pub use commands::reservations::newest as newest_seq;
pub use commands::tables::{PagedImport, left_by, refuse_if_written_by_users};
pub use commands::undo::{Unchecked, unchecked as unchecked_by_undo};
pub use commands::{
    applies, backup_eras, block_hashes, censuses, checksums, collect, faults, hash_keys,
    late_counts, restore, stages, unforked,
};
pub use guards::revisions::past_refreshes;
pub use guards::staged::{Lookup, Sighting};
pub use guards::{chains, checks, columns, erasure, redo};
pub use lineage::{coverage, ends, inputs};
pub use machine::{Catalog, lookups_ahead, rehearse};
pub use messages::{Action, CheckId, Event, Peer};
pub use state::doubts::{Doubts, Neighbour, Quiet, Renewal};
pub use state::long_reads::{LongRead, LongReadResult, RECORDS_PER_TURN};
pub use state::notes::{Note, Rare};
pub use state::retractions::{PresentFiles, Retraction};
#[cfg(feature = "sabotage")]
pub use state::sabotage::Sabotage;
pub use state::sabotage::Sabotaged;
pub use state::store::{Decode, Decoded, Records, decoded};
pub use state::txn::only_confirms;
pub use state::{records, summaries, thresholds, writers};
pub use views::declarations::plan as plan_declaration;
pub use views::{fates, hashes, read, refresh, repairs, tip};

/// A refusal, or with [`ProblemKind::Unavailable`] a failure to read the records.
pub type Result<T> = std::result::Result<T, Problem>;

/// Tells a refusal, which is an answer, from a failed read, which ends the transaction.
fn unless_unreadable<T>(answer: Result<T>) -> Result<Result<T>> {
    match answer {
        Err(problem) if problem.kind == ProblemKind::Unavailable => Err(problem),
        answer => Ok(answer),
    }
}
