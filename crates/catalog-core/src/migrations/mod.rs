//! Brings the records of every earlier format up to date, at a takeover, before any rule reads them.
//!
//! Only this folder may name a format or a release. A step turns what an old record implies into a
//! fact or an explicit unknown, and may use any other part of the crate to do so.

mod censuses;
mod indexes;
mod provenance;
mod runner;
mod summaries;

pub use runner::Migration;
use runner::{Next, Visit};

/// In order: each is done before the next begins. Add new ones at the end.
pub const MIGRATIONS: &[Migration] = &[
    // Format 2.
    Migration::new("writers", "run/", indexes::writer),
    Migration::new("edits", "table/", indexes::edit),
    // Format 4.
    Migration::new("functions", "run/", indexes::applications),
    Migration::new("open-runs", "progress/", indexes::open_run),
    // Format 5.
    Migration::new("outlines", "run/", indexes::outline),
    // Format 6.
    Migration::new("summaries", "table/", summaries::summarise),
    Migration::new("stamps", "table/", censuses::stamps),
    Migration::new("surveys", "survey/", censuses::forget_survey),
    // It needs the summaries, and each writer's inputs.
    Migration::new("provenance", "run/", provenance::of_run),
];
