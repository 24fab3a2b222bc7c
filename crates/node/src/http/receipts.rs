//! Gives every copy of a changing request the first one's answer.
//!
//! A request that names a key has its answer recorded before it is sent. So a refusal is final: no
//! copy acts later, when there is room or the obstacle has gone. And the copy of a request that has
//! acted is not refused for what it did itself.
//!
//! One without a key is known by its bytes, so a new try cannot be told from a copy. Where a copy could
//! act, both are refused.
//!
//! A process can stop between the act and the record. So a request is noted before it begins, and
//! a copy that finds only that note, and is then refused, says that the outcome is unknown.

use std::collections::HashMap;
use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::extract::{FromRequestParts, Request, State as Shared};
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use rebundle_model::api::receipts::{FINAL_HEADER, KEY_HEADER};
use rebundle_model::state::Change;
use rebundle_model::{Problem, UserName};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::sync::Mutex;

use super::{ApiError, Json, body};
use crate::turns::{Turn, Turns};
use crate::{Caller, Ended, State};

/// A receipt goes when its user has got this many more.
const RECEIPTS_PER_USER: u64 = 10_000;
/// A larger success is not kept, and a longer refusal is cut.
const MAX_KEPT_BYTES: usize = 16 << 10;

pub struct Receipts {
    state: State,
    per_user: u64,
    requests: Turns<String>,
    /// How many receipts each user has got, with those that are not durable yet.
    counts: Mutex<HashMap<UserName, u64>>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Receipt {
    Begun,
    /// Every copy so far has ended before it could act.
    Postponed,
    Succeeded(String),
    Failed(u16, Problem),
}

#[derive(Clone, Copy, PartialEq)]
enum Keeps {
    /// For a submit, whose copy attaches to the run if there is one, and for a request without a key.
    OnlyRefusal,
    /// For an answer with a token in it.
    AllButSuccess,
    All,
}

/// None for a request that changes nothing, or that does no harm however often it comes.
fn keeps(head: &Parts) -> Option<Keeps> {
    let segments: Vec<_> = head.uri.path().strip_prefix("/api/v1/")?.split('/').collect();
    match (head.method.as_str(), segments.as_slice()) {
        ("GET" | "HEAD", _)
        | (_, ["reservations", _] | ["gc" | "sessions" | "uploads"])
        | (_, ["dry-run" | "dry-refresh" | "dry-apply" | "forks" | "pins"])
        | (_, ["tables", _, "draft" | "examined" | "hashes" | "import-pages"])
        | (_, ["tables", _, "mend-metadata" | "verify"]) => None,
        ("PUT", ["runs", _]) => Some(Keeps::OnlyRefusal),
        ("POST", ["users"]) => Some(Keeps::AllButSuccess),
        _ => Some(Keeps::All),
    }
}

/// A digest of the request's key, if it names one.
pub fn key(headers: &HeaderMap) -> Option<String> {
    headers.get(KEY_HEADER).map(|key| const_hex::encode(&Sha256::digest(key)[..16]))
}

/// The middleware.
pub async fn answer_once(
    Shared(receipts): Shared<Arc<Receipts>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let (mut head, body) = request.into_parts();
    let Some(keeps) = keeps(&head) else {
        return Ok(next.run(Request::from_parts(head, body)).await);
    };
    let user = Caller::from_request_parts(&mut head, &()).await?.name();
    let named = key(&head.headers);
    let has_key = named.is_some();
    let (key, body) = match named {
        Some(key) => (key, body),
        None => key_of_bytes(&head, body).await?,
    };
    let (mut entry, earlier) = Entry::open(receipts, user, &key, &head).await?;
    let may_have_acted = match earlier {
        None | Some(Receipt::Postponed) => false,
        Some(Receipt::Begun) => true,
        Some(Receipt::Succeeded(json)) => {
            body::discard(body.into_data_stream()).await;
            return Ok(finally(([(CONTENT_TYPE, "application/json")], json)));
        }
        Some(Receipt::Failed(status, problem)) => {
            body::discard(body.into_data_stream()).await;
            let status = StatusCode::from_u16(status).unwrap_or(StatusCode::SERVICE_UNAVAILABLE);
            let (status, problem) =
                if has_key { (status, problem) } else { asking_for_a_key(status, problem) };
            return Ok(finally((status, Json(problem))));
        }
    };
    // Without a key, the copy of one that has acted is kept from acting again by its `seq` or its revision.
    let keeps = if has_key { keeps } else { Keeps::OnlyRefusal };
    let is_withdrawal =
        head.uri.path().ends_with("/cancel") && head.uri.query() == Some("revision=0");
    if !may_have_acted && keeps != Keeps::OnlyRefusal {
        entry.write(Receipt::Begun).await?;
    }

    // Workers check a table's files before anything is changed.
    let checks_first = head.uri.path().starts_with("/api/v1/tables/");
    let (head, answer) = next.run(Request::from_parts(head, body)).await.into_parts();
    let answer = to_bytes(answer, usize::MAX).await.map_err(lost)?;
    if head.status.is_success() && keeps == Keeps::All && answer.len() <= MAX_KEPT_BYTES {
        entry.write(Receipt::Succeeded(String::from_utf8_lossy(&answer).into())).await?;
    } else if head.status.is_success() && is_withdrawal && !has_key {
        let repeat =
            Problem::conflict("this ID has been cancelled so before, and may have a later submit");
        entry.write(Receipt::Failed(StatusCode::CONFLICT.as_u16(), repeat)).await?;
    } else if let Some(refusal) = refusal(head.status, &answer)
        // With a worker, a later copy may still settle what became of the first.
        && !(may_have_acted && refusal == Problem::no_worker())
    {
        if may_have_acted {
            let unknown = Problem::unavailable(format!(
                "an earlier copy of this request may have taken effect, and this one was refused: \
                 {refusal}"
            ))
            .hint("look before you ask again");
            entry.write(Receipt::Failed(503, unknown.clone())).await?;
            return Ok(finally(ApiError(unknown)));
        }
        entry.write(Receipt::Failed(head.status.as_u16(), refusal)).await?;
    } else {
        let problem = serde_json::from_slice::<Problem>(&answer);
        let has_not_acted =
            |it: Problem| it == Problem::no_catalog() || checks_first && it.is_outage();
        if entry.exists && !may_have_acted && problem.is_ok_and(has_not_acted) {
            entry.write(Receipt::Postponed).await?;
        }
        return Ok(Response::from_parts(head, answer.into()));
    }
    let answer = Response::from_parts(head, Body::from(answer));
    Ok(if has_key { finally(answer) } else { answer })
}

/// For a request that names none.
async fn key_of_bytes(head: &Parts, body: Body) -> Result<(String, Body), ApiError> {
    let (start, body) = body::peek(body).await?;
    let digest = const_hex::encode(Sha256::digest(start));
    Ok((format!("{digest} {:?}", head.headers.get(CONTENT_LENGTH)), body))
}

/// The recorded refusal of a request without a key, as its copy gets it.
fn asking_for_a_key(status: StatusCode, problem: Problem) -> (StatusCode, Problem) {
    let hint = "this request has come before, and may be a late copy. To try again, add an \
        `Idempotency-Key` header with a new random value";
    // To wait would not help.
    if status == StatusCode::TOO_MANY_REQUESTS {
        return (StatusCode::CONFLICT, Problem::conflict(problem.message).hint(hint));
    }
    (status, problem.hint(hint))
}

/// A body that did not arrive says nothing about the request.
fn refusal(status: StatusCode, answer: &[u8]) -> Option<Problem> {
    if !status.is_client_error() || status == StatusCode::REQUEST_TIMEOUT {
        return None;
    }
    let mut problem: Problem = serde_json::from_slice(answer).ok()?;
    for text in problem.hint.iter_mut().chain([&mut problem.message]) {
        text.truncate(text.floor_char_boundary(MAX_KEPT_BYTES / 2));
    }
    Some(problem)
}

fn finally(answer: impl IntoResponse) -> Response {
    ([(FINAL_HEADER, HeaderValue::from_static("true"))], answer).into_response()
}

fn lost(error: impl std::fmt::Display) -> Problem {
    Problem::unavailable(format!("the answer was lost: {error}"))
}

fn receipt_key(id: &str) -> String {
    format!("receipt/{id}")
}

/// One copy's hold on its request's receipt.
#[derive(Clone)]
struct Entry {
    receipts: Arc<Receipts>,
    user: UserName,
    id: String,
    turn: Arc<Turn>,
    exists: bool,
}

impl Entry {
    /// Waits for the copies before it, and gives what they have left.
    async fn open(
        receipts: Arc<Receipts>,
        user: UserName,
        key: &str,
        head: &Parts,
    ) -> Result<(Self, Option<Receipt>), Ended> {
        let id =
            const_hex::encode(Sha256::digest(format!("{user} {key} {} {}", head.method, head.uri)));
        let turn = Arc::new(receipts.requests.take(&id).await);
        let earlier = receipts.find(&receipt_key(&id)).await?;
        Ok((Self { receipts, user, id, turn, exists: earlier.is_some() }, earlier))
    }

    /// The next copy waits until this can be read, even if this copy's sender hangs up.
    async fn write(&mut self, receipt: Receipt) -> Result<(), Problem> {
        let Self { receipts, user, id, turn, exists } = self.clone();
        self.exists = true;
        let written = tokio::spawn(async move {
            let _turn = turn;
            let change = Change::put(receipt_key(&id), &receipt);
            if exists {
                receipts.state.commit(vec![change]).await
            } else {
                receipts.add(&user, &id, change).await
            }
        });
        Ok(written.await.map_err(lost)??)
    }
}

impl Receipts {
    pub fn new(state: State) -> Arc<Self> {
        Self::keeping(RECEIPTS_PER_USER, state)
    }

    /// Every process that opens this state must keep the same number.
    pub fn keeping(per_user: u64, state: State) -> Arc<Self> {
        Arc::new(Self { state, per_user, requests: Turns::default(), counts: Mutex::default() })
    }

    async fn find<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>, Ended> {
        let record = self.state.get(key).await?.map(|record| serde_json::from_slice(&record));
        record.transpose().map_err(|error| self.state.undecodable(format!("{key}: {error}")))
    }

    /// Puts a new receipt in its user's ring, in the place of the oldest.
    async fn add(&self, user: &UserName, id: &str, receipt: Change) -> Result<(), Ended> {
        let count_key = format!("receipts-of/{user}");
        let mut counts = self.counts.lock().await;
        let count = match counts.get(user) {
            Some(count) => *count,
            None => self.find(&count_key).await?.unwrap_or_default(),
        };
        let place = format!("{count_key}/{}", count % self.per_user);
        let oldest: Option<String> = self.find(&place).await?;
        let mut changes = Vec::from_iter(oldest.map(|id| Change::delete(receipt_key(&id))));
        changes.extend([receipt, Change::put(place, &id), Change::put(count_key, &(count + 1))]);
        counts.insert(user.clone(), count + 1);
        let durable = self.state.commit(changes);
        drop(counts);
        durable.await
    }
}
