//! axum's extractors, with a [`Problem`] in place of their plain-text refusals.

use std::convert::Infallible;

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{DefaultBodyLimit, FromRequest, FromRequestParts, Request};
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use rebundle_model::Problem;
use rebundle_model::api::revisions::RevisionQuery;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::ApiError;
use super::body::{self, BadBody};
use crate::Caller;

/// A refusal can quote the input, which can be megabytes.
const MAX_MESSAGE_CHARS: usize = 1000;

#[derive(Clone, Debug)]
pub struct Json<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Json<T> {
    type Rejection = BadBody;

    async fn from_request(request: Request, _: &S) -> Result<Self, BadBody> {
        let (mut head, body) = request.into_parts();
        let mut read = Request::new(body::read(&mut head, body).await?.into());
        // The sender chooses how long a body takes, and may have been revoked meanwhile.
        Caller::from_request_parts(&mut head, &()).await?;
        read.headers_mut().extend(head.headers.remove(CONTENT_TYPE).map(|it| (CONTENT_TYPE, it)));
        DefaultBodyLimit::disable().apply(&mut read);
        let parsed = axum::Json::from_request(read, &()).await;
        Ok(Self(parsed.map_err(|rejection| ApiError(invalid(rejection.body_text())))?.0))
    }
}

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
