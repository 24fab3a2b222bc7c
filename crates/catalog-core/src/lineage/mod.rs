//! What each bundle was made from, and what has changed since.

pub mod ancestry;
pub mod coverage;
pub mod history;
pub mod inputs;
pub mod makers;
pub mod mixtures;
pub mod provenance;
pub mod replay;
pub mod stale;
pub mod writers;
