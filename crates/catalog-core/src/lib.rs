//! The catalog's decisions: tables, run order, write-job outcomes and what may be deleted.
//!
//! [`Catalog::step`] takes the time, the durable [`Records`] and an [`Event`], and returns
//! [`Action`]s. It keeps in memory only what is in flight, so neither its size nor its recovery
//! grows with history. The server and the simulator drive the same code.
//!
//! [`read`] answers users' questions and [`collect`] judges files, each from one snapshot.

mod ancestry;
pub mod collect;
pub mod columns;
mod commit;
pub mod coverage;
pub mod doubts;
mod evolution;
mod expire;
pub mod fates;
pub mod faults;
mod history;
mod keys;
pub mod lineage;
mod machine;
mod messages;
mod mixtures;
mod origins;
mod overwrites;
mod presuming;
mod probes;
mod publishing;
pub mod read;
pub mod records;
pub mod redo;
mod rereading;
mod reservations;
pub mod restore;
pub mod restored;
mod revisions;
pub mod risks;
mod runs;
mod shrink;
mod staged;
mod stale;
mod store;
mod tables;
mod tracing_back;
mod twice;
mod txn;
mod unchanged;
mod undo;
mod uploads;
pub mod writers;

use rebundle_model::{Problem, ProblemKind};

pub use commit::read_ahead;
pub use machine::{Catalog, Config};
pub use messages::{Action, Answer, CheckId, Command, Edit, Event, Note, Peer};
#[cfg(feature = "sabotage")]
pub use probes::Sabotage;
pub use probes::{Rare, Sabotaged};
pub use reservations::newest as newest_seq;
pub use staged::{Lookup, Sighting};
pub use store::Records;

/// A refusal, or with [`ProblemKind::Unavailable`] a failure to read the records.
pub type Result<T> = std::result::Result<T, Problem>;

/// Tells a refusal, which is an answer, from a failed read, which ends the transaction.
fn unless_unreadable<T>(answer: Result<T>) -> Result<Result<T>> {
    match answer {
        Err(problem) if problem.kind == ProblemKind::Unavailable => Err(problem),
        answer => Ok(answer),
    }
}
