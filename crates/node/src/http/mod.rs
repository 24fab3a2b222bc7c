//! HTTP serving. Every failure, a malformed request too, is answered with a [`Problem`].

mod answers;
pub(crate) mod body;
mod catalogs;
pub mod confirmation;
mod extract;
pub(crate) mod listener;
pub(crate) mod options;
pub(crate) mod peer;
mod probes;
pub mod receipts;
pub(crate) mod release;

use axum::http::StatusCode;
use axum::http::header::{CONTENT_TYPE, WWW_AUTHENTICATE};
use axum::response::{IntoResponse, Response};
use prometheus_client::registry::Registry;
use rebundle_model::{Problem, ProblemKind};

pub use self::answers::{Answers, Credit, Encoded};
pub use self::body::{BodyCredit, MAX_BODY_BYTES, body_limit};
pub use self::catalogs::Catalogs;
pub use self::extract::{Json, Path, Query, Revision};
pub use self::probes::Probes;
use crate::Ended;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub type ApiResult<T> = Result<Json<T>, ApiError>;
pub type EncodedResult = Result<Encoded, ApiError>;

#[derive(Debug)]
pub struct ApiError(pub Problem);

impl From<Problem> for ApiError {
    fn from(problem: Problem) -> Self {
        Self(problem)
    }
}

impl From<Ended> for ApiError {
    fn from(ended: Ended) -> Self {
        Self(ended.into())
    }
}

fn status_of(kind: ProblemKind) -> StatusCode {
    match kind {
        ProblemKind::Invalid => StatusCode::BAD_REQUEST,
        ProblemKind::NotFound => StatusCode::NOT_FOUND,
        ProblemKind::Conflict | ProblemKind::Outdated => StatusCode::CONFLICT,
        ProblemKind::Unauthenticated => StatusCode::UNAUTHORIZED,
        ProblemKind::Forbidden => StatusCode::FORBIDDEN,
        ProblemKind::Overloaded => StatusCode::TOO_MANY_REQUESTS,
        ProblemKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = status_of(self.0.kind);
        let challenge =
            (status == StatusCode::UNAUTHORIZED).then_some([(WWW_AUTHENTICATE, "Bearer")]);
        (status, challenge, Json(self.0)).into_response()
    }
}

/// The answer to a scrape.
pub fn open_metrics(registry: &Registry) -> Response {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, registry)
        .expect("writing to a string cannot fail");
    ([(CONTENT_TYPE, OPEN_METRICS)], text).into_response()
}
