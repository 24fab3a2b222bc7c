//! Brings the catalog's records of every earlier format up to date, at a takeover, before any rule
//! reads them.
//!
//! Only this crate may name a format or a release. A step turns what an old record implies into a
//! fact or an explicit unknown.
//!
//! A released step must always do the same, so this crate shares no rule and no record type with the
//! catalog. It takes only identities and ranges from the model.

mod records;
mod runner;
mod steps;
mod txn;

pub use runner::Migration;
pub use steps::MIGRATIONS;
pub use txn::{Records, SCHEDULERS};

/// It fails only if the records cannot be read.
pub type Result<T> = std::result::Result<T, rebundle_model::Problem>;
