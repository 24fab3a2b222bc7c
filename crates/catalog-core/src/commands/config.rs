//! The settings that commands are carried out under.

use std::time::Duration;

use rebundle_model::digest::DigestKey;

use crate::Sabotaged;

#[derive(Clone, Copy, Debug, Default)]
pub struct Config {
    /// How long a replaced version or a retired table stays readable.
    pub retention: Duration,
    /// Whether the catalog plays faults on demand.
    pub testing: bool,
    /// Drawn at random. It becomes the cluster's key if that has none yet.
    pub fresh_key: Option<DigestKey>,
    /// In place of [`crate::RECORDS_PER_TURN`], so that a test needs no large table for a long read.
    pub records_per_turn: Option<u64>,
    /// Even a commit that is sure to need its first look is tried without, so that a test meets that path.
    pub spares_any_commit: bool,
    /// Set by the server. A test would rather fail.
    pub catches_panics: bool,
    pub sabotaged: Sabotaged,
}
