//! The refusals that keep a command from losing or doubling rows.

pub mod chains;
pub mod checks;
pub mod columns;
pub mod double_apply;
pub mod erasure;
pub mod frozen;
pub mod overwrites;
pub mod publishing;
pub mod redo;
pub mod redo_sources;
pub mod revisions;
pub mod shrink;
pub mod staged;
