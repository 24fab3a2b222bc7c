//! axum's extractors, with a [`Problem`] in place of their plain-text refusals.

use std::convert::Infallible;

use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::extract::{FromRequest, FromRequestParts};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use rebundle_model::Problem;
use rebundle_model::api::revisions::RevisionQuery;
use serde::Serialize;

use super::{ApiError, MAX_BODY_BYTES};

/// A refusal can quote the input, which can be megabytes.
const MAX_MESSAGE_CHARS: usize = 1000;

#[derive(Clone, Debug, FromRequest)]
#[from_request(via(axum::Json), rejection(BadBody))]
pub struct Json<T>(pub T);

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        axum::Json(self.0).into_response()
    }
}

#[derive(Clone, Debug, FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(ApiError))]
pub struct Path<T>(pub T);

#[derive(Clone, Debug, FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(ApiError))]
pub struct Query<T>(pub T);

/// A change's `?revision=N`. It is refused only on demand, so that a lack of rights is told first.
pub struct Revision(Result<Query<RevisionQuery>, ApiError>);

impl Revision {
    /// `source` is the request that reads it.
    pub fn require(self, source: &str) -> Result<u64, Problem> {
        self.0.map(|Query(query)| query.revision).map_err(|ApiError(problem)| {
            problem.hint(format!(
                "add `?revision=N`, with the `revision` that `{source}` shows; \
                 it keeps a request that arrives late from undoing a later one"
            ))
        })
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Revision {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Infallible> {
        Ok(Self(Query::from_request_parts(parts, state).await))
    }
}

fn invalid(text: String) -> Problem {
    Problem::invalid(format!("{text:.MAX_MESSAGE_CHARS$}"))
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        Self(invalid(rejection.body_text()))
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Self(invalid(rejection.body_text()))
    }
}

pub struct BadBody(JsonRejection);

impl From<JsonRejection> for BadBody {
    fn from(rejection: JsonRejection) -> Self {
        Self(rejection)
    }
}

impl IntoResponse for BadBody {
    fn into_response(self) -> Response {
        if self.0.status() != StatusCode::PAYLOAD_TOO_LARGE {
            return ApiError(invalid(self.0.body_text())).into_response();
        }
        let problem = Problem::invalid("the request's body is too large")
            .hint(format!("most requests may have up to {} MiB", MAX_BODY_BYTES >> 20));
        (StatusCode::PAYLOAD_TOO_LARGE, Json(problem)).into_response()
    }
}
