//! The requests that `rebundle_model::api::refresh` lists.

use std::time::Duration;

use rebundle_model::api::advice::{Freshness, RunAdvice};
use rebundle_model::api::refresh::{
    RefreshRequest, RefreshStatus, Refreshed, StaleRange, WaitQuery,
};
use rebundle_model::{RunId, TableName};
use reqwest::Method;

use crate::service::{Effect, Request};
use crate::{Client, Result, SLOW};

impl Client {
    /// With what waits for the runs `at_work`.
    pub async fn stale(&self, table: &TableName, at_work: &[RunId]) -> Result<Vec<StaleRange>> {
        let at_work = Vec::from_iter(at_work.iter().map(RunId::as_str)).join(",");
        self.catalog(Request::get(format!("tables/{table}/stale?at_work={at_work}"))).await
    }

    /// None for an import.
    pub async fn freshness(&self, table: &TableName) -> Result<Option<Freshness>> {
        self.scheduler(Request::get(format!("freshness/{table}"))).await
    }

    pub async fn advice(&self, run: &RunId) -> Result<RunAdvice> {
        self.scheduler(Request::get(format!("runs/{run}/advice"))).await
    }

    pub async fn dry_refresh(&self, request: &RefreshRequest) -> Result<Refreshed> {
        let post = Request::new(Method::POST, "dry-refresh", Effect::Reads);
        self.scheduler(post.json(request).taking(SLOW)).await
    }

    /// Once it has ended, or after `wait_ms`.
    pub async fn refresh_status(&self, id: &RunId, wait_ms: u64) -> Result<RefreshStatus> {
        self.refresh_status_once(id, WaitQuery { wait_ms, until_extended: false }).await
    }

    pub async fn refresh_status_once(&self, id: &RunId, query: WaitQuery) -> Result<RefreshStatus> {
        let WaitQuery { wait_ms, until_extended } = query;
        let get = Request::get(format!(
            "refreshes/{id}?wait_ms={wait_ms}&until_extended={until_extended}"
        ));
        self.scheduler(get.taking(Duration::from_millis(wait_ms))).await
    }

    /// The unfinished ones that have not handed over, and some of the others.
    pub async fn refreshes(&self) -> Result<Vec<RefreshStatus>> {
        self.scheduler(Request::get("refreshes")).await
    }

    /// The others for which its work goes on.
    pub async fn refresh_sharers(&self, id: &RunId) -> Result<Vec<RunId>> {
        self.scheduler(Request::get(format!("refreshes/{id}/sharers"))).await
    }

    pub async fn cancel_refresh(&self, id: &RunId) -> Result<RefreshStatus> {
        let path = format!("refreshes/{id}/cancel");
        self.scheduler(Request::new(Method::POST, path, Effect::Idempotent)).await
    }
}
