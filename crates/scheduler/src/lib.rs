//! The scheduler's server. It decides nothing that `rebundle-scheduler-core` can decide.
//!
//! - [`driver`] steps the core on one thread, and carries out its actions.
//! - [`links`] connects it to the catalog and the workers.
//! - [`submit`] turns what an analyst sent into a checked run, or a refusal.
//! - [`api`] serves the users, and answers only while this process is still the active one.

mod api;
mod driver;
mod links;
mod listings;
mod metrics;
mod refreshes;
mod runs;
mod server;
mod submit;
mod table_metrics;
mod web;

pub use server::{Args, BindChecks, run};
pub use web::sessions::Sessions;
