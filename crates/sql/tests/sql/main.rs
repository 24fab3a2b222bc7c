//! The dialect, on small tables in memory.

mod allowed;
mod generated;
mod harness;
mod patches;
mod size;
mod spill;
mod subqueries;
