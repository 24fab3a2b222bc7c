//! The catalog's behaviour, seen through its messages.

mod ageing;
mod ancestry;
mod chains;
mod claims;
mod collection;
mod commits;
mod costs;
mod erasure;
mod evolution;
mod faults;
mod formats;
mod harness;
mod histories;
mod layers;
mod lineage;
mod listings;
mod marks;
mod meanings;
mod old_lineage;
mod opens;
mod redo;
mod redo_sources;
mod repairs;
mod reservations;
mod restore;
mod revisions;
mod rollback;
#[cfg(feature = "sabotage")]
mod sabotage;
mod shrinking;
mod succession;
mod summaries;
mod tables;
mod unchanged;
mod undoing;
mod uploads;
