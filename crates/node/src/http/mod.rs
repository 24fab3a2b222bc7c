//! HTTP serving. Every failure, a malformed request too, is answered with a [`Problem`].

mod answers;
pub(crate) mod body;
mod catalogs;
mod extract;
pub(crate) mod listener;
pub(crate) mod options;
pub(crate) mod peer;
mod probes;
pub mod receipts;
pub(crate) mod release;

use axum::http::StatusCode;
use axum::http::header::WWW_AUTHENTICATE;
use axum::response::{IntoResponse, Response};
use rebundle_model::{Problem, ProblemKind};

pub use self::answers::{Answers, Credit, Encoded};
pub use self::body::{BodyCredit, MAX_BODY_BYTES, body_limit};
pub use self::catalogs::Catalogs;
pub use self::extract::{Json, Path, Query, Revision};
pub use self::probes::Probes;
use crate::Ended;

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
