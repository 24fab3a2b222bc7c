//! Shows from a few bundles that a large run keeps more than a tenth of the rows.
//!
//! Each draw picks one of the old rows at random, and so its bundle. If the run keeps a tenth or less,
//! a drawn bundle keeps at most a tenth on average, so each factor below has a mean of at most 1, and so
//! has their product. By Markov's inequality, that reaches 2^64 with a probability of at most 2^-64.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::BundleId;
use crate::table::TableVersion;

pub const DRAWS: usize = 64;
const BITS_NEEDED: f64 = 64.0;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SpotCheck {
    /// It says nothing once any of the run's bundles has been swapped after this.
    pub version: TableVersion,
    /// Each with the rows that it had. A bundle may be drawn twice.
    pub draws: Vec<(BundleId, u64)>,
}

impl SpotCheck {
    /// An unfinished bundle counts as emptied, so asking early and often gives no more chances.
    pub fn passes(&self, rows_made: impl Fn(BundleId) -> Option<u64>) -> bool {
        let bits = self.draws.iter().map(|&(bundle, had)| {
            let kept = rows_made(bundle).unwrap_or(0).min(had) as f64 / had as f64;
            (0.25 + 7.5 * kept).log2()
        });
        bits.sum::<f64>() >= BITS_NEEDED
    }
}
