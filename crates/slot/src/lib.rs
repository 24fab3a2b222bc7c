//! A parent's handle on one `rebundle slot` child, the only kind of process that runs functions.
//!
//! The child sees none of its parent's secrets but the keys that it is sent, and is held to its
//! memory, threads and scratch space together with all that it starts. Neither it, its descendants
//! nor its scratch folder outlast the handle.

mod exit;
mod inspect;
mod launch;
mod neighbours;
mod scratch;
mod supervise;
mod tether;
mod watchdog;

pub use exit::{Exit, ExitCause, tells_of_a_kill};
pub use inspect::Inspectors;
pub use launch::Launcher;
pub use scratch::Scratch;
pub use supervise::{Slot, SlotControl};
pub use tether::{Tether, tether};

#[cfg(test)]
mod tests;
