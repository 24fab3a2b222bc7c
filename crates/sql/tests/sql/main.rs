//! The dialect, on small tables in memory.

mod allowed;
mod borrowed;
mod coercion;
mod doubles;
mod edges;
mod generated;
mod harness;
mod limits;
mod names;
mod patches;
mod percentiles;
mod size;
mod spill;
mod subqueries;
mod time_formats;
mod using;
