//! Withholds a change's success until the data bucket has its mark, so that no restore of the state
//! can undo a confirmed change unnoticed.

use axum::extract::{Request, State as Shared};
use axum::middleware::Next;
use axum::response::Response;

use super::ApiError;
use crate::State;

/// The middleware. It goes outside [`super::receipts::answer_once`], whose receipt a retry then gets.
pub async fn once_marked(
    Shared(state): Shared<State>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let confirms = confirms_a_change(&request);
    let response = next.run(request).await;
    if confirms && response.status().is_success() {
        state.require_marked().await?;
    }
    Ok(response)
}

fn confirms_a_change(request: &Request) -> bool {
    let path = request.uri().path().trim_start_matches("/api/v1/");
    match (request.method().as_str(), Vec::from_iter(path.split('/')).as_slice()) {
        ("GET" | "HEAD", _)
        | (
            _,
            ["dry-run" | "dry-refresh" | "dry-apply" | "forks" | "pins"]
            | ["tables", _, "draft" | "hashes" | "mend-metadata" | "verify"],
        ) => false,
        // These free a full bucket, or let go of a table that is to be dropped.
        (_, ["gc"] | ["runs" | "refreshes", _, "cancel" | "close"])
        | ("DELETE", ["tables" | "reservations" | "stages", _]) => false,
        // Tokens and sessions leave traces of their own.
        (_, ["users" | "sessions", ..]) => false,
        _ => true,
    }
}
