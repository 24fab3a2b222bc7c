//! The changes to the state. Each is checked in full before it writes.

pub mod backup_eras;
pub mod block_hashes;
pub mod censuses;
pub mod checksums;
pub mod collect;
pub mod commit;
pub mod config;
pub mod evolution;
pub mod expire;
pub mod faults;
pub mod hash_keys;
pub mod kinds;
pub mod late_counts;
pub mod pending_censuses;
pub mod recheck;
pub mod remake;
pub mod removal;
pub mod repair;
pub mod requests;
pub mod reservations;
pub mod restore;
pub mod runs;
pub mod tables;
pub mod unchanged;
pub mod undo;
pub mod uploads;
