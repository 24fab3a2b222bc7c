//! One JSON request to an external catalog. The next pass is its retry.

use std::time::Duration;

use rebundle_catalog_core::Result;
use rebundle_model::Problem;
use reqwest::{Client, RequestBuilder, StatusCode};
use serde_json::Value;

const ANSWER_TIME: Duration = Duration::from_secs(30);

pub fn client(url: &str) -> Result<Client> {
    rebundle_client::http_client(url, rebundle_s3::trusted().as_deref())
}

/// An empty answer is null. `what` names the request in an error, which is `Unavailable` unless the
/// catalog has said that the request had no effect.
pub async fn send(request: RequestBuilder, what: &str) -> Result<Value> {
    let failed = |cause: anyhow::Error| Problem::unavailable(format!("{what} failed: {cause:#}"));
    let answer = request.timeout(ANSWER_TIME).send().await.map_err(|it| failed(it.into()))?;
    let (status, body) = (answer.status(), answer.text().await.map_err(|it| failed(it.into()))?);
    if status.is_success() {
        let json = if body.is_empty() { "null" } else { &body };
        return serde_json::from_str(json).map_err(|it| failed(it.into()));
    }
    let message = format!("{what} failed: {status}: {:.500}", body.trim());
    Err(match status {
        StatusCode::NOT_FOUND => Problem::not_found(message),
        StatusCode::CONFLICT => Problem::conflict(message),
        // Glue's way to say the same.
        StatusCode::BAD_REQUEST if body.contains("AlreadyExistsException") => {
            Problem::conflict(message)
        }
        _ if status.is_client_error() && status != StatusCode::REQUEST_TIMEOUT => {
            Problem::invalid(message)
        }
        _ => Problem::unavailable(message),
    })
}

/// An answer that lacks a field must not pass for a catalog that names nothing.
pub fn field<T: serde::de::DeserializeOwned>(answer: &Value, name: &str) -> Result<T> {
    T::deserialize(&answer[name])
        .map_err(|_| Problem::unavailable(format!("the catalog's answer lacks `{name}`")))
}

pub fn next_page(token: &Value) -> Option<String> {
    token.as_str().filter(|it| !it.is_empty()).map(Into::into)
}
