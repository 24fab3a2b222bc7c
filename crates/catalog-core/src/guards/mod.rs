//! The refusals that keep a command from losing or doubling rows.

pub mod chains;
pub mod columns;
pub mod erasure;
pub mod overwrites;
pub mod publishing;
pub mod redo;
pub mod rereading;
pub mod revisions;
pub mod shrink;
pub mod staged;
pub mod twice;
