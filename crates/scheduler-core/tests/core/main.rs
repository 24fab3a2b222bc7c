//! The scheduler's decisions, by their behaviour in virtual time.

mod admission;
mod bursts;
mod choked;
mod closing;
mod digests;
mod ending;
mod failures;
mod fairness;
mod harness;
mod homes;
mod hot_bundles;
mod inspections;
mod large_tables;
mod leases;
mod looks;
mod messages;
mod pacing;
mod pages;
#[cfg(feature = "sabotage")]
mod panics;
mod rechecks;
mod restores;
#[cfg(feature = "sabotage")]
mod sabotage;
mod settling;
mod sharing;
mod shrinking;
mod slow_store;
mod submitting;
mod tails;
mod transforms;
