//! Requests to the active catalog's HTTP API on a user's behalf.
//!
//! They carry the user's token, so the catalog decides what is allowed. Only what the scheduler
//! needs to check or start a run is read with the node's.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::http::header::{CACHE_CONTROL, CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderName, Method};
use axum::response::{IntoResponse, Response};
use futures::future::select_ok;
use rebundle_model::api::receipts::{FINAL_HEADER, KEY_HEADER};
use rebundle_model::api::repair::Repair;
use rebundle_model::api::reservations::Withdrawal;
use rebundle_model::api::tables::Written;
use rebundle_model::api::undo::{Fate, Remains, fates_path};
use rebundle_model::catalog_link::RequestId;
use rebundle_model::census::{Forecast, ForecastQuestion};
use rebundle_model::chains::{ChainCheck, ChainQuestion};
use rebundle_model::connection::Secret;

use rebundle_model::replay::ReplayPlan;
use rebundle_model::table::{Listing, TableVersion};
use rebundle_model::{Coverage, Problem, ProblemKind, RunId, RunSeq, TableId, TableName};
use serde::Serialize;
use serde::de::DeserializeOwned;
use url::Url;

use super::peer::{PROBE_DEADLINE, Peer, bearer, only};
use crate::Settings;
use crate::link::{CHAINS_PATH, FORECASTS_PATH, LISTINGS_PATH, REPAIRS_PATH, RESUMES_PATH};

const CALL_DEADLINE: Duration = Duration::from_secs(30);
/// For half a million files, behind other large answers.
const LISTING_DEADLINE: Duration = Duration::from_secs(90);
/// Workers may have to read whole tables.
const HASHES_DEADLINE: Duration = Duration::from_hours(7 * 24);
/// Collection may walk the whole store.
const FORWARD_DEADLINE: Duration = Duration::from_secs(15 * 60);

const KEY: HeaderName = HeaderName::from_static(KEY_HEADER);
const FINAL: HeaderName = HeaderName::from_static(FINAL_HEADER);

pub struct Catalogs(Vec<Peer>);

impl Catalogs {
    pub fn new(settings: &Settings) -> anyhow::Result<Self> {
        anyhow::ensure!(!settings.catalogs.is_empty(), "the setting `catalogs` names no catalog");
        Peer::all(settings, &settings.catalogs).map(Self)
    }

    /// Asks them all at once, so that a paused one costs nothing.
    async fn active(&self, caller: &HeaderMap) -> Result<&Peer, Problem> {
        let probes = self.0.iter().map(|catalog| {
            Box::pin(async move {
                catalog.status(caller).await.map_err(drop)?.active.then_some(catalog).ok_or(())
            })
        });
        select_ok(probes).await.map(|(active, _)| active).map_err(|()| Problem::no_catalog())
    }

    /// Streams the request there and the answer back. It is sent once: only the caller knows
    /// whether it is safe to repeat.
    pub async fn forward(&self, request: Request) -> Result<Response, Problem> {
        let (head, body) = request.into_parts();
        let path = head.uri.path_and_query().map_or("/", |path| path.as_str());
        // The caller's rights were judged by this path, and a URL would resolve a `..` in it.
        let resolved = Url::parse(&format!("http://catalog{path}"));
        if !resolved.is_ok_and(|url| url.path() == head.uri.path()) {
            return Err(Problem::not_found(format!(
                "nothing has the path {:.200}",
                head.uri.path()
            )));
        }
        let mut request =
            self.active(&head.headers).await?.request(head.method.clone(), path, &head.headers);
        if head.method != Method::GET {
            request = request
                .headers(only(&head.headers, &[CONTENT_TYPE, CONTENT_LENGTH, KEY]))
                .body(reqwest::Body::wrap_stream(body.into_data_stream()));
        }
        let answer = request.timeout(FORWARD_DEADLINE).send().await.map_err(no_answer)?;
        let (status, headers) =
            (answer.status(), only(answer.headers(), &[CONTENT_TYPE, CACHE_CONTROL, FINAL]));
        Ok((status, headers, Body::from_stream(answer.bytes_stream())).into_response())
    }

    /// Outdated if the table has gone since it was described.
    pub async fn coverage(&self, table: &TableName, token: &Secret) -> Result<Coverage, Problem> {
        let caller = bearer(token);
        let answer = self.call(Method::GET, &format!("tables/{table}/coverage"), &caller).await;
        answer.map_err(|problem| outdated_if_gone(table, problem))
    }

    /// The bundles whose rows a run must prove that it keeps. Refused if it could erase some.
    pub async fn forecast(
        &self,
        table: &TableName,
        question: &ForecastQuestion,
        token: &Secret,
    ) -> Result<Forecast, Problem> {
        let path = format!("{FORECASTS_PATH}/{table}");
        let answer = self.ask_about_hashes(&path, question, token).await;
        answer.map_err(|problem| outdated_if_gone(table, problem))
    }

    /// Refused if a run would replace the table's rows with those of another chain.
    pub async fn check_chains(
        &self,
        table: &TableName,
        question: &ChainQuestion,
        token: &Secret,
    ) -> Result<ChainCheck, Problem> {
        self.ask_about(CHAINS_PATH, table, question, token).await
    }

    async fn ask_about<T: DeserializeOwned>(
        &self,
        route: &str,
        table: &TableName,
        question: &impl Serialize,
        token: &Secret,
    ) -> Result<T, Problem> {
        let (caller, path) = (bearer(token), format!("{route}/{table}"));
        let request = self.active(&caller).await?.request(Method::POST, &path, &caller);
        let answer = send(request.json(question), LISTING_DEADLINE).await;
        answer.map_err(|problem| outdated_if_gone(table, problem))
    }

    /// A conflict if the version is no longer retained.
    /// Only the files that end after that block, and the rows of the whole table.
    pub async fn listing(
        &self,
        (table, version, block): (TableId, TableVersion, u64),
        token: &Secret,
    ) -> Result<(Listing, u64), Problem> {
        let path = format!("{LISTINGS_PATH}/{table}/{}/{block}", version.0);
        let request = |peer: &Peer, caller: &_| peer.request(Method::GET, &path, caller);
        self.until_replaced(request, token, LISTING_DEADLINE).await
    }

    /// As [`Self::ask`], for a question that may have whole tables read.
    pub async fn ask_about_hashes<T: DeserializeOwned>(
        &self,
        path: &str,
        question: &impl Serialize,
        token: &Secret,
    ) -> Result<T, Problem> {
        let request =
            |peer: &Peer, caller: &_| peer.request(Method::POST, path, caller).json(question);
        self.until_replaced(request, token, HASHES_DEADLINE).await
    }

    /// Runs wait for this, so a catalog that is paused meanwhile is not waited out.
    async fn until_replaced<T: DeserializeOwned>(
        &self,
        request: impl FnOnce(&Peer, &HeaderMap) -> reqwest::RequestBuilder,
        token: &Secret,
        deadline: Duration,
    ) -> Result<T, Problem> {
        let caller = bearer(token);
        let asked = self.active(&caller).await?;
        let replaced = async {
            loop {
                tokio::time::sleep(PROBE_DEADLINE).await;
                if self.active(&caller).await.is_ok_and(|active| active.url != asked.url) {
                    return Problem::unavailable("another catalog has taken over");
                }
            }
        };
        tokio::select! {
            answer = send(request(asked, &caller), deadline) => answer,
            problem = replaced => Err(problem),
        }
    }

    pub async fn plan_repair(
        &self,
        repair: &Repair,
        token: &Secret,
    ) -> Result<ReplayPlan, Problem> {
        let caller = bearer(token);
        let request = self.active(&caller).await?.request(Method::POST, REPAIRS_PATH, &caller);
        send(request.json(repair), LISTING_DEADLINE).await
    }

    /// For one of the paths of the [link](crate::link).
    pub async fn ask<T: DeserializeOwned>(
        &self,
        path: &str,
        question: &impl Serialize,
        token: &Secret,
    ) -> Result<T, Problem> {
        let request =
            |peer: &Peer, caller: &_| peer.request(Method::POST, path, caller).json(question);
        self.until_replaced(request, token, LISTING_DEADLINE).await
    }

    /// Who now holds what `run` committed.
    pub async fn replaced(&self, run: &RunId, caller: &HeaderMap) -> Result<Vec<Written>, Problem> {
        self.call(Method::GET, &format!("replaced/{run}"), caller).await
    }

    /// The name that a run's table has now. None if it has lost it, or the run wrote no table.
    pub async fn target(&self, run: &RunId, token: &Secret) -> Result<Option<TableName>, Problem> {
        use rebundle_model::ProblemKind::{Conflict, Invalid, NotFound};
        match self.call(Method::GET, &format!("target/{run}"), &bearer(token)).await {
            Err(problem) if matches!(problem.kind, Conflict | Invalid | NotFound) => Ok(None),
            name => name.map(Some),
        }
    }

    pub async fn fates(
        &self,
        runs: &[RunId],
        caller: &HeaderMap,
    ) -> Result<BTreeMap<RunId, Fate>, Problem> {
        self.call(Method::GET, &fates_path(runs), caller).await
    }

    pub async fn remains(
        &self,
        run: &RunId,
        caller: &HeaderMap,
    ) -> Result<Option<Remains>, Problem> {
        self.call(Method::GET, &format!("remains/{run}"), caller).await
    }

    /// For a submit that came without a sequence number.
    pub async fn reserve(&self, run: &RunId, caller: &HeaderMap) -> Result<RunSeq, Problem> {
        self.call(Method::POST, &format!("reservations/{run}?on_arrival=true"), caller).await
    }

    /// Once this has returned, no undo of the run that was sent before it can open.
    pub async fn before_resume(
        &self,
        run: &RunId,
        RequestId { epoch, serial }: RequestId,
        token: &Secret,
    ) -> Result<(), Problem> {
        let path = format!("{RESUMES_PATH}/{run}?epoch={}&serial={serial}", epoch.0);
        let caller = bearer(token);
        send(self.active(&caller).await?.request(Method::POST, &path, &caller), CALL_DEADLINE).await
    }

    pub async fn withdraw(
        &self,
        run: &RunId,
        up_to: Option<RunSeq>,
        caller: &HeaderMap,
    ) -> Result<Withdrawal, Problem> {
        let query = up_to.map(|RunSeq(seq)| format!("?seq={seq}")).unwrap_or_default();
        self.call(Method::DELETE, &format!("reservations/{run}{query}"), caller).await
    }

    async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        caller: &HeaderMap,
    ) -> Result<T, Problem> {
        let request =
            self.active(caller).await?.request(method, &format!("/api/v1/{path}"), caller);
        send(request, CALL_DEADLINE).await
    }
}

async fn send<T: DeserializeOwned>(
    request: reqwest::RequestBuilder,
    deadline: Duration,
) -> Result<T, Problem> {
    let answer = request.timeout(deadline).send().await.map_err(no_answer)?;
    if answer.status().is_success() {
        answer.json().await.map_err(no_answer)
    } else {
        Err(answer.json().await.map_err(no_answer)?)
    }
}

fn outdated_if_gone(table: &TableName, problem: Problem) -> Problem {
    if problem.kind == ProblemKind::NotFound { Problem::outdated(table) } else { problem }
}

fn no_answer(error: reqwest::Error) -> Problem {
    Problem::unavailable(format!("the catalog did not answer: {error}"))
        .hint("the request may have taken effect; look before you repeat a change")
}
