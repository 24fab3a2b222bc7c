//! The catalog's behaviour, seen through its messages.

mod collection;
mod commits;
mod faults;
mod harness;
mod histories;
mod lineage;
mod opens;
mod reservations;
mod restore;
mod revisions;
mod rollback;
#[cfg(feature = "sabotage")]
mod sabotage;
mod shrinking;
mod tables;
mod unchanged;
mod uploads;
