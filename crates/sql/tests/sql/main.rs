//! The dialect, on small tables in memory.

mod allowed;
mod arguments;
mod as_of;
mod borrowed;
mod coercion;
mod doubles;
mod edges;
mod generated;
mod harness;
mod joined_keys;
mod limits;
mod names;
mod params;
mod patches;
mod percentiles;
mod repeats;
mod size;
mod spill;
mod subqueries;
mod time_formats;
mod using;
mod wide_doubles;
