//! Delivers one request to whichever process of a role is active.
//!
//! A request goes only to a node that has just said it is active, so a standby or a dead node
//! never makes an outcome unknown. Only this module retries. Every try of one request has the
//! same key, by which the node gives it the first one's answer.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rebundle_model::api::nodes::{NodeStatus, Role};
use rebundle_model::api::receipts::{FINAL_HEADER, KEY_HEADER};
use rebundle_model::connection::{Connection, Secret};
use rebundle_model::release::require_same;
use rebundle_model::{Problem, ProblemKind};
use reqwest::{Method, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use crate::error::{Error, Result};
use crate::http::{http_client, root_cause};

/// A node that takes longer to say who it is counts as paused.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// How often a request that is waiting for its answer checks for a takeover.
const TAKEOVER_CHECK: Duration = Duration::from_secs(2);
const FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

/// How long a request goes on trying.
#[derive(Clone, Copy, Debug)]
pub struct Patience {
    /// While nothing listens at any address: long enough for a supervisor to restart a node.
    pub down: Duration,
    /// While a node is there but none serves: long enough for a lease to run out.
    pub takeover: Duration,
}

impl Default for Patience {
    fn default() -> Self {
        Self { down: Duration::from_secs(5), takeover: Duration::from_secs(45) }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Effect {
    Reads,
    /// Sending it twice does what sending it once does.
    Idempotent,
    /// It is never sent again.
    Once,
}

pub(crate) struct Request {
    method: Method,
    path: String,
    body: Option<Vec<u8>>,
    effect: Effect,
    timeout: Duration,
    key: Option<Uuid>,
    outwaits_store: bool,
    is_in_doubt: bool,
}

impl Request {
    pub fn new(method: Method, path: impl Into<String>, effect: Effect) -> Self {
        let key = (method != Method::GET).then(Uuid::new_v4);
        Self {
            method,
            path: path.into(),
            body: None,
            effect,
            timeout: Duration::from_secs(60),
            key,
            outwaits_store: false,
            is_in_doubt: false,
        }
    }

    pub fn get(path: impl Into<String>) -> Self {
        Self::new(Method::GET, path, Effect::Reads)
    }

    pub fn json(self, body: &impl Serialize) -> Self {
        Self { body: Some(serde_json::to_vec(body).expect("API bodies serialise")), ..self }
    }

    /// It is sent again for as long as the store fails the workers that check its files.
    pub fn outwaiting_the_store(self) -> Self {
        Self { outwaits_store: true, ..self }
    }

    /// An earlier request may have done what it asks, so a gateway's refusal settles nothing.
    pub fn in_doubt(self) -> Self {
        Self { is_in_doubt: true, ..self }
    }

    /// Allows the server this much more time for each try.
    pub fn taking(self, time: Duration) -> Self {
        Self { timeout: self.timeout + time, ..self }
    }
}

/// Why one try had no answer.
pub(crate) struct Miss {
    pub cause: String,
    /// A process holds the address, even if it is paused or a standby.
    listening: bool,
}

struct Answer<T> {
    result: std::result::Result<T, Problem>,
    /// It is the answer to every try of the request, also those that are still on their way.
    is_final: bool,
}

pub(crate) struct Node {
    pub url: String,
    http: reqwest::Client,
    token: Secret,
}

impl Node {
    pub fn new(url: &str, connection: &Connection) -> Result<Self> {
        Ok(Self {
            url: url.trim_end_matches('/').to_owned(),
            http: http_client(url, connection.ca_certificate.as_deref())?,
            token: connection.token.clone(),
        })
    }

    /// The store is not told the token: it may be someone else's service.
    pub async fn store_status(&self) -> Option<NodeStatus> {
        let request = self.http.get(format!("{}/api/v1/node", self.url)).timeout(PROBE_TIMEOUT);
        request.send().await.ok()?.json().await.ok()
    }

    pub async fn status(&self) -> std::result::Result<Result<NodeStatus>, Miss> {
        let status = self.send(&Request { timeout: PROBE_TIMEOUT, ..Request::get("node") }).await?;
        Ok(status.result.map_err(Error::from).and_then(|status: NodeStatus| {
            let peer = format!("the {} at {}", status.role, self.url);
            require_same(&peer, status.release.as_deref())?;
            Ok(status)
        }))
    }

    async fn send<T: DeserializeOwned>(
        &self,
        request: &Request,
    ) -> std::result::Result<Answer<T>, Miss> {
        let mut builder = self
            .http
            .request(request.method.clone(), format!("{}/api/v1/{}", self.url, request.path))
            .bearer_auth(self.token.expose())
            .timeout(request.timeout);
        if let Some(key) = request.key {
            builder = builder.header(KEY_HEADER, key.to_string());
        }
        if let Some(body) = &request.body {
            builder = builder.header("content-type", "application/json").body(body.clone());
        }
        let failed = |error: reqwest::Error| Miss {
            cause: format!("{}: {}", self.url, root_cause(&error)),
            listening: !error.is_connect(),
        };
        let response = builder.send().await.map_err(failed)?;
        let (status, is_final) = (response.status(), response.headers().contains_key(FINAL_HEADER));
        let body = response.bytes().await.map_err(failed)?;
        match read_answer(status, &body) {
            Err(problem) if problem.is_outage() && request.outwaits_store => {
                Ok(Answer { result: Err(problem), is_final })
            }
            Err(Problem { kind: ProblemKind::Unavailable, message, .. }) if !is_final => {
                Err(Miss { cause: format!("{}: {message}", self.url), listening: true })
            }
            result => Ok(Answer { result, is_final }),
        }
    }
}

fn read_answer<T: DeserializeOwned>(
    status: StatusCode,
    body: &[u8],
) -> std::result::Result<T, Problem> {
    if status.is_success() {
        return serde_json::from_slice(body)
            .map_err(|error| Problem::unavailable(format!("its answer cannot be read: {error}")));
    }
    Err(match serde_json::from_slice(body) {
        Ok(problem) => problem,
        Err(_) if status.is_client_error() && status != StatusCode::REQUEST_TIMEOUT => {
            let text: String = String::from_utf8_lossy(body).chars().take(500).collect();
            Problem::invalid(format!("the request was refused ({status}): {text}"))
        }
        Err(_) => Problem::unavailable(status.to_string()),
    })
}

pub(crate) struct Service {
    role: Role,
    pub nodes: Vec<Node>,
    /// The node that answered last.
    active: Mutex<Option<usize>>,
    /// The latest that a request has begun to outwait.
    pub outage: Mutex<Option<String>>,
}

impl Service {
    pub fn new(role: Role, urls: &[String], connection: &Connection) -> Result<Self> {
        if urls.is_empty() {
            return Err(Problem::invalid(format!("the connection file names no {role}")).into());
        }
        let nodes = urls.iter().map(|url| Node::new(url, connection)).collect::<Result<_>>()?;
        Ok(Self { role, nodes, active: Mutex::new(None), outage: Mutex::new(None) })
    }

    pub fn last_answered(&self) -> Option<&Node> {
        self.active.lock().map(|index| &self.nodes[index])
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        mut request: Request,
        patience: Patience,
    ) -> Result<T> {
        let mut failing_since = None;
        let mut down_since = None;
        // A try has had no answer. It may have acted, or may yet.
        let mut may_have_acted = request.is_in_doubt;
        let mut pause = FIRST_PAUSE;
        loop {
            // A request that changes something goes only to a node that has just said it is active.
            let remembered = self.active.lock().filter(|_| request.effect == Effect::Reads);
            let found = match remembered {
                Some(index) => Ok(Ok(index)),
                None => self.find_active(None).await,
            };
            let miss = match found {
                Ok(Err(refusal)) => return Err(self.unless_in_doubt(refusal, may_have_acted)),
                Ok(Ok(index)) => {
                    match self.send(index, &request, patience, &mut failing_since).await {
                        Ok(Answer { result: Ok(answer), .. }) => return Ok(answer),
                        // The catalog has waited for one before it says so.
                        Ok(Answer { result: Err(problem), is_final })
                            if problem == Problem::no_worker() =>
                        {
                            if is_final {
                                (request.key, may_have_acted) = (Some(Uuid::new_v4()), false);
                            }
                            (failing_since, down_since) = (None, None);
                            continue;
                        }
                        Ok(Answer { result: Err(problem), is_final: false })
                            if problem.is_outage() =>
                        {
                            *self.outage.lock() = Some(problem.message);
                            (failing_since, down_since) = (None, None);
                            sleep(LONGEST_PAUSE).await;
                            continue;
                        }
                        Ok(Answer { result: Err(problem), is_final }) => {
                            if problem.kind == ProblemKind::Unavailable {
                                return Err(Error::Unknown {
                                    role: self.role,
                                    cause: problem.message,
                                });
                            }
                            // The probe was let in, and so may a copy have been that a proxy sent.
                            may_have_acted |= problem.kind == ProblemKind::Unauthenticated
                                && request.effect != Effect::Reads;
                            return Err(
                                self.unless_in_doubt(problem.into(), may_have_acted && !is_final)
                            );
                        }
                        Err(miss) => {
                            may_have_acted |= miss.listening && request.effect != Effect::Reads;
                            miss
                        }
                    }
                }
                Err(miss) => miss,
            };

            let now = Instant::now();
            down_since = (!miss.listening).then(|| down_since.unwrap_or(now));
            if (may_have_acted && request.effect == Effect::Once)
                || down_since.is_some_and(|since| now - since >= patience.down)
                || now - *failing_since.get_or_insert(now) >= patience.takeover
            {
                let (role, cause) = (self.role, miss.cause);
                return Err(if may_have_acted {
                    Error::Unknown { role, cause }
                } else {
                    Error::Unreachable { role, cause }
                });
            }
            sleep(pause).await;
            pause = (pause * 2).min(LONGEST_PAUSE);
        }
    }

    /// A refusal that is not final says nothing about an earlier try.
    fn unless_in_doubt(&self, refusal: Error, in_doubt: bool) -> Error {
        if !in_doubt {
            return refusal;
        }
        Error::Unknown { role: self.role, cause: format!("a second try was refused: {refusal}") }
    }

    /// Gives up on the node as soon as another is active: a paused one would never say so itself.
    /// Also gives up once the node has been silent for as long as a takeover may take.
    async fn send<T: DeserializeOwned>(
        &self,
        index: usize,
        request: &Request,
        patience: Patience,
        failing_since: &mut Option<Instant>,
    ) -> std::result::Result<Answer<T>, Miss> {
        let node = &self.nodes[index];
        let lost = async {
            let mut heard = Instant::now();
            loop {
                sleep(TAKEOVER_CHECK).await;
                // Ask both, since a deposed node that has just woken still claims to be active.
                let has_successor = matches!(self.find_active(Some(index)).await, Ok(Ok(_)));
                let status = node.status().await;
                if has_successor && !matches!(&status, Ok(Ok(status)) if status.active) {
                    break "was taken over";
                }
                if status.is_ok() {
                    heard = Instant::now();
                } else if heard.elapsed() >= patience.takeover {
                    failing_since.get_or_insert(heard);
                    break "is silent";
                }
            }
        };
        let answer = tokio::select! {
            answer = node.send(request) => answer,
            how = lost => Err(Miss { cause: format!("{} {how}", node.url), listening: true }),
        };
        *self.active.lock() = answer.is_ok().then_some(index);
        answer
    }

    /// Asks every node at once, so that a paused one delays nothing.
    async fn find_active(&self, except: Option<usize>) -> std::result::Result<Result<usize>, Miss> {
        let mut probes: FuturesUnordered<_> = (self.nodes.iter().enumerate())
            .filter(|(index, _)| Some(*index) != except)
            .map(|(index, node)| async move { (index, node.status().await) })
            .collect();
        let mut refusal = None;
        let mut best = Miss { cause: "there is no other node".into(), listening: false };
        while let Some((index, status)) = probes.next().await {
            match status {
                Ok(Ok(status)) if status.active => return Ok(Ok(index)),
                Ok(Ok(_)) => {
                    let cause = format!("{} is still a standby", self.nodes[index].url);
                    best = Miss { cause, listening: true };
                }
                Ok(Err(error)) => refusal = Some(error),
                Err(miss) if miss.listening || !best.listening => best = miss,
                Err(_) => {}
            }
        }
        refusal.map(Err).ok_or(best)
    }
}
