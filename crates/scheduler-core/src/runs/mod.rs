//! A run's life: recorded, opened, queued, running, ended, closed.

mod admission;
mod calls;
mod end;
mod logs;
mod recheck;
mod review;
mod shrink;
mod start;
mod submit;
mod trial;
mod unchanged;

pub(crate) use calls::Calls;
pub(crate) use recheck::Recheck;
pub(crate) use review::Review;
pub(crate) use shrink::{HeldBack, Offer};
pub(crate) use submit::RecentWrites;
pub(crate) use trial::Trial;
pub(crate) use unchanged::Comparison;
