//! The worker: keeps one child process for each slot, and holds their leases.
//!
//! No function runs and no table data flows in this process, so neither can delay a heartbeat or
//! take the worker down. [`state`] makes every decision; the rest carries messages.

mod cache;
mod looks;
mod monitoring;
mod server;
pub mod state;

pub use server::{Args, run};
