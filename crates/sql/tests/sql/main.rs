//! The dialect, on small tables in memory.

mod allowed;
mod doubles;
mod generated;
mod harness;
mod patches;
mod size;
mod subqueries;
