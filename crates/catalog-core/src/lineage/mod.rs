//! What each bundle was made from, and what has changed since.

pub mod ancestry;
pub mod applied;
pub mod arms;
pub mod asks;
#[allow(dead_code)]
pub mod chains;
pub mod copies;
pub mod coverage;
pub(crate) mod doubts;
pub mod givers;
pub mod half_rewritten;
pub mod history;
pub mod ingredients;
pub mod inputs;
pub mod lag;
pub mod likeness;
pub mod makers;
pub mod moves;
pub mod names;
pub mod picks;
pub mod provenance;
pub mod reach;
pub mod recipes;
pub mod replay;
pub mod retracted;
pub mod same_rows;
pub mod stale;
pub mod whole;
