//! Answers for users, each from one snapshot.

pub mod declarations;
pub mod fates;
pub mod hashes;
pub mod read;
pub mod refresh;
pub mod repairs;
pub mod tip;
