//! The dialect, on small tables in memory.

mod allowed;
mod coercion;
mod doubles;
mod generated;
mod harness;
mod limits;
mod names;
mod patches;
mod size;
mod spill;
mod subqueries;
