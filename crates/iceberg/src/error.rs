//! Failures, in the shape of the REST specification's `IcebergErrorResponse`.

use axum::Json;
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use rebundle_model::{Problem, ProblemKind, UserName};
use rebundle_node::{ApiError, Caller};
use serde_json::json;

pub struct RestError {
    /// The Java class by whose name clients tell one failure from another.
    exception: &'static str,
    problem: Problem,
}

impl RestError {
    pub fn no_namespace(namespace: &str) -> Self {
        let problem = Problem::not_found(format!("there is no namespace `{namespace:.200}`"));
        Self { exception: "NoSuchNamespaceException", problem }
    }

    pub fn no_route(problem: Problem) -> Self {
        Self { exception: "NotFoundException", problem }
    }
}

impl From<Problem> for RestError {
    fn from(problem: Problem) -> Self {
        let exception = match problem.kind {
            ProblemKind::Invalid => "BadRequestException",
            ProblemKind::NotFound => "NoSuchTableException",
            ProblemKind::Conflict | ProblemKind::Outdated => "ValidationException",
            ProblemKind::Unauthenticated => "NotAuthorizedException",
            ProblemKind::Forbidden => "ForbiddenException",
            ProblemKind::Overloaded | ProblemKind::Unavailable => "ServiceUnavailableException",
        };
        Self { exception, problem }
    }
}

impl From<ApiError> for RestError {
    fn from(ApiError(problem): ApiError) -> Self {
        problem.into()
    }
}

impl IntoResponse for RestError {
    fn into_response(self) -> Response {
        let message = match &self.problem.hint {
            Some(hint) => format!("{} (hint: {hint})", self.problem),
            None => self.problem.to_string(),
        };
        let (head, _) = ApiError(self.problem).into_response().into_parts();
        let code = head.status.as_u16();
        let body = json!({ "error": { "message": message, "type": self.exception, "code": code } });
        (head, Json(body)).into_response()
    }
}

/// Proof that the request comes from the operator or an analyst, who may read every table.
pub struct Reader(pub UserName);

impl<S: Send + Sync> FromRequestParts<S> for Reader {
    type Rejection = RestError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, RestError> {
        let caller = Caller::from_request_parts(parts, state).await?;
        caller.require_user()?;
        Ok(Self(caller.name()))
    }
}
