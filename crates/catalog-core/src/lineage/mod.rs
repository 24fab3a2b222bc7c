//! What each bundle was made from, and what has changed since.

pub mod ancestry;
pub mod coverage;
pub mod doubts;
pub mod history;
pub mod inputs;
pub mod mixtures;
pub mod origins;
pub mod presuming;
pub mod stale;
pub mod tracing_back;
pub mod writers;
