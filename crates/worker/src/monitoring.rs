//! A worker's probes and metrics. They hold only counts, so they need neither a token nor TLS.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Context;
use axum::Router;
use axum::routing::get;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use rebundle_model::Problem;
use rebundle_node::ApiError;
use rebundle_node::http::open_metrics;
use tokio::net::TcpListener;

use crate::state::Load;

#[derive(Clone, Default)]
pub struct Metrics {
    ready: Gauge,
    slots: Gauge,
    busy_slots: Gauge,
    inspections: Gauge,
    pub cache_bytes: Gauge,
    pub failed_attempts: Counter,
    pub slot_restarts: Counter,
}

impl Metrics {
    pub fn copy_from(&self, load: Load) {
        self.ready.set(load.takes_work.into());
        self.slots.set(load.slots as i64);
        self.busy_slots.set(load.busy_slots as i64);
        self.inspections.set(load.inspections as i64);
    }

    /// Returns once it listens.
    pub async fn serve(&self, address: SocketAddr) -> anyhow::Result<()> {
        let (registry, ready) = (Arc::new(self.clone().into_registry()), self.ready.clone());
        let ready = async move || match ready.get() {
            0 => {
                Err(ApiError(Problem::unavailable("this worker has no scheduler, or is draining")))
            }
            _ => Ok("ready\n"),
        };
        let routes = Router::new()
            .route("/health", get("ok\n"))
            .route("/ready", get(ready))
            .route("/metrics", get(async move || open_metrics(&registry)));
        let socket = TcpListener::bind(address).await;
        let socket = socket.with_context(|| format!("cannot listen on {address}"))?;
        tracing::info!(address = %socket.local_addr()?, "serving health and metrics");
        tokio::spawn(axum::serve(socket, routes).into_future());
        Ok(())
    }

    fn into_registry(self) -> Registry {
        let mut registry = Registry::with_prefix("rebundle_worker");
        registry.register("ready", "1 while it has a scheduler, and is not draining", self.ready);
        registry.register("slots", "Tasks that it can run at once", self.slots);
        registry.register("busy_slots", "Slots that are running a task", self.busy_slots);
        registry.register("inspections", "Inspections that it is running", self.inspections);
        registry.register("cache_bytes", "Disk that its cache of sources takes", self.cache_bytes);
        registry.register("failed_attempts", "Attempts that failed here", self.failed_attempts);
        registry.register("slot_restarts", "Slot processes that it replaced", self.slot_restarts);
        registry
    }
}
