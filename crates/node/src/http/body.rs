//! Reads a request's body within a limit for each, and a budget for all of a node's together.
//!
//! A large body stays in its sender's socket until there is room for it.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, BodyDataStream, Bytes};
use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::header::CONTENT_LENGTH;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use futures::StreamExt;
use rebundle_model::{Problem, ProblemKind};
use tokio::time::{Instant, timeout, timeout_at};

use super::{ApiError, Json};
use crate::{Caller, FairPermit, FairSemaphore, Node};

/// The largest request body, unless a route has a [`body_limit`].
pub const MAX_BODY_BYTES: usize = 4 << 20;
/// One that is no larger costs about what its connection does, and never waits.
const SMALL_BODY_BYTES: usize = 64 << 10;
/// A body takes several times its size while it is parsed and acted on.
const BUDGET_BYTES: u32 = 256 << 20;
/// A sender has this long, and a second more for each [`SLOWEST_BYTES_PER_SECOND`] that it has sent.
const GRACE: Duration = Duration::from_secs(30);
const SLOWEST_BYTES_PER_SECOND: usize = 64 << 10;

#[derive(Clone, Copy)]
pub struct BodyLimit {
    what: &'static str,
    bytes: usize,
}

/// A layer that lets the body of `what`, such as "an import", have this many bytes.
pub fn body_limit(what: &'static str, bytes: usize) -> Extension<BodyLimit> {
    Extension(BodyLimit { what, bytes })
}

pub(crate) fn budget() -> FairSemaphore {
    FairSemaphore::new("large bodies", BUDGET_BYTES, BUDGET_BYTES / 2)
}

/// A body's part of the budget, which is in each request's extensions. It lasts until the answer is
/// ready. Work that outlives its request keeps a clone.
#[derive(Clone, Default)]
pub struct BodyCredit(Arc<OnceLock<FairPermit>>);

pub struct BadBody(Option<StatusCode>, Problem);

impl From<ApiError> for BadBody {
    fn from(ApiError(problem): ApiError) -> Self {
        Self(None, problem)
    }
}

impl IntoResponse for BadBody {
    fn into_response(self) -> Response {
        match self {
            Self(Some(status), problem) => (status, Json(problem)).into_response(),
            Self(None, problem) => ApiError(problem).into_response(),
        }
    }
}

pub(super) async fn read(head: &mut Parts, body: Body) -> Result<Bytes, BadBody> {
    let default = BodyLimit { what: "this request", bytes: MAX_BODY_BYTES };
    let limit = head.extensions.get().copied().unwrap_or(default);
    let declared = head.headers.get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
    let mut chunks = body.into_data_stream();
    let outcome = collect(head, &mut chunks, declared.unwrap_or(limit.bytes), limit).await;
    if outcome.as_ref().is_err_and(|bad| bad.0 != Some(StatusCode::REQUEST_TIMEOUT)) {
        discard(chunks).await;
    }
    outcome
}

/// As much of its start as costs no credit, and the whole body again.
pub(super) async fn peek(body: Body) -> Result<(Bytes, Body), Problem> {
    let (mut chunks, mut bytes) = (body.into_data_stream().fuse(), Vec::new());
    let read = async {
        while bytes.len() < SMALL_BODY_BYTES
            && let Some(chunk) = chunks.next().await
        {
            bytes.extend_from_slice(&chunk.ok()?);
        }
        Some(())
    };
    timeout(GRACE, read).await.ok().flatten().ok_or_else(|| too_slow().1)?;
    let bytes = Bytes::from(bytes);
    let start = bytes.slice(..bytes.len().min(SMALL_BODY_BYTES));
    Ok((start, Body::from_stream(futures::stream::iter([Ok(bytes)]).chain(chunks))))
}

/// Most clients read no answer until they have sent everything.
pub(super) async fn discard(mut chunks: BodyDataStream) {
    let all = async { while let Some(Ok(_)) = chunks.next().await {} };
    let _still_sending = timeout(GRACE, all).await;
}

async fn collect(
    head: &mut Parts,
    chunks: &mut BodyDataStream,
    expected: usize,
    limit: BodyLimit,
) -> Result<Bytes, BadBody> {
    let (mut bytes, mut began) = (Vec::new(), Instant::now());
    loop {
        let earned = Duration::from_secs((bytes.len() / SLOWEST_BYTES_PER_SECOND) as u64);
        let next = timeout_at(began + GRACE + earned, chunks.next()).await;
        let Some(chunk) = next.map_err(|_| too_slow())? else { return Ok(bytes.into()) };
        let chunk = chunk.map_err(|error| {
            let problem = Problem::unavailable(format!("cannot read the request's body: {error}"));
            BadBody(Some(StatusCode::REQUEST_TIMEOUT), problem.hint("send it again"))
        })?;
        let size = bytes.len() + chunk.len();
        if expected.max(size) > limit.bytes {
            return Err(too_large(limit));
        }
        if bytes.len() <= SMALL_BODY_BYTES && size > SMALL_BODY_BYTES {
            take_credit(head, expected).await?;
            bytes.reserve_exact(expected.saturating_sub(bytes.len()));
            began = Instant::now();
        }
        bytes.extend_from_slice(&chunk);
    }
}

async fn take_credit(head: &mut Parts, bytes: usize) -> Result<(), ApiError> {
    let user = Caller::from_request_parts(head, &()).await?.name();
    let permit = Node::of(head).bodies().acquire(&user, bytes as u64).await;
    // Unread, it may be a second try of something that has taken effect.
    let permit = permit.map_err(|it| Problem { kind: ProblemKind::Unavailable, ..it })?;
    let credit: &BodyCredit = head.extensions.get().expect("the node adds it to each request");
    assert!(credit.0.set(permit).is_ok(), "a body is read once");
    Ok(())
}

fn too_large(BodyLimit { what, bytes }: BodyLimit) -> BadBody {
    let problem = Problem::invalid("the request's body is too large")
        .hint(format!("the body of {what} may have up to {} MiB", bytes >> 20));
    BadBody(Some(StatusCode::PAYLOAD_TOO_LARGE), problem)
}

fn too_slow() -> BadBody {
    let problem = Problem::unavailable("the request's body came too slowly")
        .hint(format!("send it again, at {} KiB a second or more", SLOWEST_BYTES_PER_SECOND >> 10));
    BadBody(Some(StatusCode::REQUEST_TIMEOUT), problem)
}
