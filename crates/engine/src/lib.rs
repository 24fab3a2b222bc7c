//! The slot: the child process in which functions are checked and run.
//!
//! [`serve`] speaks [`rebundle_model::slot_link`]. A task streams its input through one or more
//! [`Function`]s into Parquet files, within the slot's memory, and its results tile its span.

mod batches;
mod blocking;
mod budget;
mod check;
mod fault;
mod function;
mod inspect;
mod language;
mod python;
mod query;
mod row_checks;
mod sample;
mod sealed;
mod slot;
mod sql;
mod step_cache;
mod task;

pub use fault::Fault;
pub use function::{Batches, Call, Function, Input, Printer, Route};
pub use inspect::{Room, inspect};
pub use rebundle_sql::bind_checks;
pub use slot::{CHECKPOINT_INTERVAL, run, serve, serve_guarded};
pub use sql::run_frugally;
pub use step_cache::StepCache;
