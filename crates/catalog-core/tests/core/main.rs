//! The catalog's behaviour, seen through its messages.

mod ancestry;
mod chains;
mod collection;
mod commits;
mod costs;
mod erasure;
mod evolution;
mod faults;
mod harness;
mod histories;
mod lineage;
mod marks;
mod meanings;
mod opens;
mod presuming;
mod redo;
mod repairs;
mod rereading;
mod reservations;
mod restore;
mod revisions;
mod rollback;
#[cfg(feature = "sabotage")]
mod sabotage;
mod shrinking;
mod summaries;
mod tables;
mod unchanged;
mod undoing;
mod uploads;
