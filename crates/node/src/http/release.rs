//! Turns away nodes and commands of another release. Other HTTP callers need not name one.

use axum::extract::Request;
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, USER_AGENT};
use axum::middleware::Next;
use axum::response::Response;
use rebundle_model::Problem;
use rebundle_model::release::{RELEASE_HEADER, require_same};

use super::ApiError;

pub(crate) fn named(headers: &HeaderMap) -> Option<&str> {
    headers.get(RELEASE_HEADER).map(|name| name.to_str().unwrap_or("?"))
}

pub(crate) async fn refuse_others(request: Request, next: Next) -> Result<Response, ApiError> {
    if let Some(name) = named(request.headers()) {
        require_same("the sender of this request", Some(name))?;
    }
    Ok(next.run(request).await)
}

/// Releases before 0.3.0 name none. But they ask for a node's status before they send it anything
/// else, and unlike curl, browsers and monitors, they do so with these headers.
pub(crate) fn refuse_unnamed_probe(headers: &HeaderMap) -> Result<(), Problem> {
    let is_ours = !headers.contains_key(USER_AGENT)
        && headers.get(ACCEPT).is_some_and(|accepted| accepted == "*/*");
    if !is_ours {
        return Ok(());
    }
    require_same("this command", named(headers)).map_err(|problem| {
        // Such a command takes any refusal for "nothing has changed", even while its run goes on.
        Problem::unavailable(problem.message)
            .hint("install the cluster's release. Another program must send a `User-Agent`")
    })
}
