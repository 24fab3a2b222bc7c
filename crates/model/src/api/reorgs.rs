//! What a follower learns of the reorgs that its source has taken.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::chains::Fingerprint;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TakenReorg {
    /// The first block that it retracted.
    pub from: u64,
    /// What the import had from there on, in order. It may have some of them again.
    #[schema(value_type = Vec<Vec<u64>>)]
    pub hashes: Vec<(u64, Fingerprint)>,
}
