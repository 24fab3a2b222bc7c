//! The places in the order of runs that submits have reserved.

use rebundle_model::{BundleSet, RunId, RunSeq, UserName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Reservation {
    pub(crate) seq: RunSeq,
    pub(crate) user: UserName,
    pub(crate) on_arrival: bool,
    pub(crate) withdrawn: bool,
    /// Of the request that made it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) key: Option<String>,
    /// For an apply, how many of the numbers that follow are its own too.
    #[serde(default)]
    pub(crate) models: u64,
}

/// Where to find a reservation when it lapses, if it is still there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Reserved {
    pub(crate) run: RunId,
    pub(crate) seq: RunSeq,
}

/// A run whose number was reserved on its submit's arrival.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnorderedRun {
    pub(crate) run: RunId,
    pub(crate) bundles: BundleSet,
}
