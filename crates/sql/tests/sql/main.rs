//! The dialect, on small tables in memory.

mod allowed;
mod harness;
mod patches;
mod subqueries;
