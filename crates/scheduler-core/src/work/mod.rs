//! Which worker computes what, until each job's results tile its input.
//!
//! Leases only decide who tries. What counts is decided in `results`, by overlap alone, so no
//! mistake about time, load or cost anywhere else in here can change an answer.

mod arrivals;
mod budget;
mod crews;
mod dispatch;
mod failures;
mod fitness;
mod fleet;
mod heat;
mod homes;
mod inspections;
mod leases;
mod light;
mod missing;
mod outlook;
mod pieces;
mod preempt;
mod readers;
mod rebalance;
mod results;
mod round;
mod scan;
mod sharing;
mod sources;
mod sparing;
mod stage_cuts;
mod stages;
mod stragglers;
mod transforms;
mod window;
mod workers;

pub(crate) use arrivals::Arrivals;
pub(crate) use fleet::Fleet;
pub(crate) use heat::Heat;
pub(crate) use inspections::Inspections;
pub(crate) use outlook::TrackRecord;
pub(crate) use sharing::{Scans, Seat};
pub(crate) use sources::{Inputs, Listed, Sources, listed_from};
