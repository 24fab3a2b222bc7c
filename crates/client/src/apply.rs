//! The requests that `rebundle_model::api::apply` and `stages` list.

use std::time::Duration;

use rebundle_model::api::apply::{ApplyRequest, ApplyStatus, DryApply};
use rebundle_model::api::revisions::Collection;
use rebundle_model::api::stages::StageSummary;
use rebundle_model::{RunId, StageName};
use reqwest::Method;

use crate::service::{Effect, Request};
use crate::{Client, READING, Result};

impl Client {
    pub async fn stages(&self) -> Result<Vec<StageSummary>> {
        self.catalog(Request::get("stages")).await
    }

    pub async fn drop_stage(&self, stage: &StageName) -> Result<StageSummary> {
        let path = self.as_of_now(Collection::Tables, &format!("stages/{stage}")).await?;
        self.catalog(Request::new(Method::DELETE, path, Effect::Once)).await
    }

    pub async fn dry_apply(&self, request: &ApplyRequest) -> Result<DryApply> {
        let post = Request::new(Method::POST, "dry-apply", Effect::Reads);
        self.scheduler(post.json(request).taking(READING)).await
    }

    /// Once it has ended, or after `wait_ms`.
    pub async fn apply_status(&self, id: &RunId, wait_ms: u64) -> Result<ApplyStatus> {
        let get = Request::get(format!("applies/{id}?wait_ms={wait_ms}"));
        self.scheduler(get.taking(Duration::from_millis(wait_ms))).await
    }
}
