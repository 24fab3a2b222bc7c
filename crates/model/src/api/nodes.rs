//! The cluster's processes, and the faults that a test catalog plays.
//!
//! | Request | Served by | Answer |
//! |---|---|---|
//! | `GET /api/v1/node` | each scheduler and catalog, standbys too | [`NodeStatus`] |
//! | `GET /api/v1/health` | each scheduler, standbys too | [`ClusterHealth`] |
//! | `GET /api/v1/workers` | the scheduler | a list of [`NodeStatus`] |
//! | `GET /api/v1/pressure` | the scheduler | [`CatalogPressure`] |
//! | `GET`, `PUT /api/v1/faults` | the catalog | [`Faults`] |

use std::time::Duration;

use serde::{Deserialize, Serialize};
use strum::Display;
use utoipa::ToSchema;

use crate::JobId;

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Role {
    Store,
    Catalog,
    Scheduler,
    Worker,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub role: Role,
    /// Such as `0.3.0`. Earlier releases name none.
    pub release: Option<String>,
    pub host: String,
    pub pid: u32,
    /// False for a standby, and for a worker that is draining or silent.
    pub active: bool,
    /// A worker that has stopped answering. It is listed until it is back, another has joined from
    /// its host, a day has passed, or another scheduler takes over.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub silent: bool,
    pub url: Option<String>,
    pub slots: u32,
    pub busy_slots: u32,
    pub jobs: Vec<JobId>,
}

/// What one scheduler found when it asked the other nodes, a moment ago.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterHealth {
    /// The stores, catalogs and schedulers that its settings name.
    pub servers: Vec<ServerHealth>,
    /// Those that are neither draining nor silent. Null from a standby.
    pub active_workers: Option<u64>,
    #[serde(default)]
    pub silent_workers: Vec<NodeStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ServerHealth {
    pub role: Role,
    pub url: String,
    pub state: ServerState,
    /// Null for a store, and for a silent node.
    pub host: Option<String>,
    pub pid: Option<u32>,
    /// Why it counts as silent.
    pub cause: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ServerState {
    Active,
    Standby,
    Silent,
}

/// The active scheduler's view of the catalog, since its term began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CatalogPressure {
    pub requests_sent: u64,
    pub requests_refused: u64,
    /// The pace that the scheduler has found. None while nothing pushes back.
    pub requests_per_minute: Option<f64>,
    /// The rate at which the catalog is settling jobs, while it limits its swaps.
    pub jobs_per_minute: Option<f64>,
    /// Sealed jobs with no outcome yet.
    pub backlog: u64,
    pub unresolved: u64,
    pub oldest_unresolved_ms: u64,
}

/// The first six are probabilities.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    pub drop_reply: f64,
    pub delay_reply: f64,
    pub duplicate_reply: f64,
    pub drop_request: f64,
    pub delay_request: f64,
    pub duplicate_request: f64,
    #[serde(with = "humantime_serde")]
    #[schema(value_type = String, example = "5s")]
    pub delay: Duration,
    pub requests_per_minute: Option<u32>,
    pub jobs_per_minute: Option<u32>,
    pub seed: u64,
}

impl Faults {
    pub const NONE: Self = Self {
        drop_reply: 0.0,
        delay_reply: 0.0,
        duplicate_reply: 0.0,
        drop_request: 0.0,
        delay_request: 0.0,
        duplicate_request: 0.0,
        delay: Duration::from_secs(5),
        requests_per_minute: None,
        jobs_per_minute: None,
        seed: 0,
    };

    /// The catalog that the users have.
    pub const STANDARD: Self = Self {
        drop_reply: 0.02,
        delay_reply: 0.02,
        duplicate_reply: 0.02,
        requests_per_minute: Some(350),
        ..Self::NONE
    };
}

impl Default for Faults {
    fn default() -> Self {
        Self::NONE
    }
}
