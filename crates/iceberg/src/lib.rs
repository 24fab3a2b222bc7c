//! Targets as Iceberg v2 tables, and the read-only REST catalog that serves them.
//!
//! The catalog's state is the truth, and all metadata is derived from it. Metadata is written when
//! a reader asks, when a run finishes and when a snapshot expires, so a commit never waits for it.
//! What was derived before is found in the store. Memory only says where to look first.

mod document;
mod entry;
mod error;
mod external;
mod folder;
mod history;
mod manifests;
mod published;
mod rest;
mod schema;
mod standby;
mod warehouse;

use std::sync::Arc;

use rebundle_catalog_core::{Records, Result};
use rebundle_model::Problem;
use rebundle_node::State;

pub use crate::external::ExternalCatalogs;
pub use crate::rest::routes;
pub use crate::standby::standby_routes;
pub use crate::warehouse::Warehouse;

/// The active catalog's durable state.
#[async_trait::async_trait]
pub trait Source: Send + Sync + 'static {
    /// A moment that holds every commit reported before the call. A deposed process has none.
    async fn moment(&self) -> Result<Moment>;

    /// Likewise for the commits that this process has reported. It takes no trip to the store.
    async fn own_moment(&self) -> Result<Moment>;

    fn state(&self) -> &State;
}

/// One snapshot of the catalog's records.
pub struct Moment(pub Arc<dyn Records + Send + Sync>);

impl Moment {
    async fn read<T: Send + 'static>(
        &self,
        question: impl FnOnce(&dyn Records) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let records = self.0.clone();
        rebundle_node::reads::in_turn(move |_| question(&*records)).await
    }
}

fn failed(error: impl std::fmt::Display) -> Problem {
    Problem::unavailable(format!("cannot prepare the table's Iceberg metadata: {error}"))
}
