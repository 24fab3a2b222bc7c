//! One JSON request to an external catalog. The next pass is its retry.

use std::time::Duration;

use rebundle_catalog_core::Result;
use rebundle_model::Problem;
use reqwest::{Client, RequestBuilder};
use serde_json::Value;

const ANSWER_TIME: Duration = Duration::from_secs(30);

pub fn client(url: &str) -> Result<Client> {
    rebundle_client::http_client(url, rebundle_s3::trusted().as_deref())
}

/// An empty answer is null. `what` names the request in an error.
pub async fn send(request: RequestBuilder, what: &str) -> Result<Value> {
    let exchange = async {
        let answer = request.timeout(ANSWER_TIME).send().await?;
        let (status, body) = (answer.status(), answer.text().await?);
        anyhow::ensure!(status.is_success(), "{status}: {:.500}", body.trim());
        Ok(if body.is_empty() { Value::Null } else { serde_json::from_str(&body)? })
    };
    exchange.await.map_err(|error| Problem::unavailable(format!("{what} failed: {error:#}")))
}

/// An answer that lacks a field must not pass for a catalog that names nothing.
pub fn field<T: serde::de::DeserializeOwned>(answer: &Value, name: &str) -> Result<T> {
    T::deserialize(&answer[name])
        .map_err(|_| Problem::unavailable(format!("the catalog's answer lacks `{name}`")))
}

pub fn next_page(token: &Value) -> Option<String> {
    token.as_str().filter(|it| !it.is_empty()).map(Into::into)
}
