//! The shell of a catalog or scheduler: a standby that becomes active once, until its term ends.
//!
//! A role's own routes are reachable only in between. Before and after, they answer 503.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::Request;
use axum::http::header::{CONTENT_TYPE, UPGRADE};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use axum_server::Handle;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, try_join_all};
use object_store::aws::AmazonS3;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use rebundle_model::Problem;
use rebundle_model::api::nodes::{NodeStatus, Role};
use rebundle_model::release::RELEASE;
use rebundle_state::notes::Notes;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use crate::checks::{Bucket, unless_full};
use crate::fitness::Fitness;
use crate::http::listener::Listener;
use crate::http::{Answers, BodyCredit, Json, body, open_metrics, release};
use crate::isolation::Isolation;
use crate::link::Dialer;
use crate::settings::KeyPair;
use crate::state::{Anchor, Home};
use crate::users::rotation::REGISTER_SINCE;
use crate::users::{Directory, Gateway};
use crate::witness::Witness;
use crate::{ApiError, ApiResult, Caller, Ended, FairSemaphore, Halt, Mirror, Settings, State};

/// A standby keeps a node that dials it waiting this long for a takeover. Refused at once, 10,000
/// workers would redial it 16,000 times a second just as it recovers.
const LINK_HELD: Duration = Duration::from_secs(4);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

type Step = Shared<BoxFuture<'static, Result<(), Halt>>>;

#[derive(Clone)]
pub struct Node(Arc<Inner>);

struct Inner {
    role: Role,
    settings: Settings,
    url: String,
    tls: Option<crate::tls::Server>,
    store: AmazonS3,
    state_store: Arc<AmazonS3>,
    home: Home,
    notes: Notes,
    directory: Arc<Directory>,
    witness: Arc<Witness>,
    routes: OnceLock<Router>,
    activated: CancellationToken,
    standby_routes: OnceLock<Router>,
    registry: Mutex<Registry>,
    active: Gauge,
    fitness: Fitness,
    server: Handle<SocketAddr>,
    bodies: FairSemaphore,
    answers: Arc<Answers>,
    /// Set once `read_only_store` is known to be fit to hand out.
    gateway: OnceLock<Gateway>,
    /// Steps of its start that wait for room in the data bucket.
    put_off: Mutex<Vec<Step>>,
}

impl Node {
    /// Starts serving as a standby, and returns once the stores have passed their checks.
    pub async fn start(role: Role, settings: Settings) -> anyhow::Result<Self> {
        Self::start_with(role, settings, |_| Ok(())).await
    }

    /// Calls `prepare` before it answers any request.
    pub async fn start_with(
        role: Role,
        settings: Settings,
        prepare: impl FnOnce(&Self) -> anyhow::Result<()>,
    ) -> anyhow::Result<Self> {
        settings.validate()?;
        let store = rebundle_s3::connect(&settings.store).map_err(Halt)?;
        // A client of its own, so that state never shares a connection pool with table data.
        let state_store = Arc::new(rebundle_s3::connect(settings.state_access()).map_err(Halt)?);
        let listener = Listener::bind(&settings)?;
        let mut registry = Registry::with_prefix("rebundle");
        let active = Gauge::default();
        registry.register("active", "1 on the active node, 0 on a standby", active.clone());
        let notes = Notes::open(&settings, role);
        let node = Self(Arc::new(Inner {
            role,
            url: listener.url.clone(),
            tls: listener.tls.clone(),
            store: store.clone(),
            state_store: state_store.clone(),
            home: Home::new(state_store.clone(), settings.cluster, role),
            directory: Arc::new(Directory::new(
                state_store.clone(),
                Arc::new(store.clone()),
                notes.clone(),
                settings.cluster,
            )),
            notes,
            settings,
            witness: Arc::default(),
            routes: OnceLock::new(),
            activated: CancellationToken::new(),
            standby_routes: OnceLock::new(),
            registry: Mutex::new(registry),
            active,
            fitness: Fitness::new(),
            server: Handle::new(),
            bodies: body::budget(),
            answers: Arc::default(),
            gateway: OnceLock::new(),
            put_off: Mutex::default(),
        }));
        prepare(&node)?;
        let serving = listener.serve(node.router(), node.0.server.clone());
        let served = node.clone();
        tokio::spawn(async move {
            tokio::select! {
                stopped = serving => stopped.expect("a bound listener serves until it is stopped"),
                () = served.directory().follow_changes() => {}
            }
        });

        let settings = node.settings();
        let state_bucket = Bucket::new(&state_store, settings.state_access());
        let data_bucket = Bucket::new(node.store(), &settings.store);
        let checks = async {
            data_bucket.belongs_to(settings.cluster).await?;
            state_bucket.belongs_to(settings.cluster).await?;
            let own = node.clone();
            let data_is_fit =
                async move { Bucket::new(own.store(), &own.settings().store).is_fit().await };
            tokio::try_join!(state_bucket.is_fit(), node.now_or_with_room(data_is_fit))?;
            node.directory().require_whole(&state_bucket).await?;
            node.directory().share_notes().await;
            let isolation = Isolation::of(settings)?;
            if let Some(breach) = state_bucket.patiently(|| isolation.breach()).await? {
                return Err(breach.into());
            }
            if let Some(keys) = settings.read_only_store.as_ref().filter(|_| role == Role::Catalog)
            {
                let gateway = Gateway::new(&node, keys)?;
                node.0.gateway.get_or_init(|| gateway);
            }
            Ok::<_, Halt>(())
        };
        checks.await.inspect_err(|_| node.stop())?;
        tracing::info!(url = node.url(), "the {role} is standing by");
        Ok(node)
    }

    /// Leaves a `step` to the background if the data bucket is full, so that `drop` and `gc` can free it.
    async fn now_or_with_room(
        &self,
        step: impl Future<Output = Result<(), Halt>> + Send + 'static,
    ) -> Result<(), Halt> {
        let step = step.boxed().shared();
        unless_full(&self.settings().store, step.clone()).await.unwrap_or_else(|| {
            tokio::spawn(step.clone());
            self.0.put_off.lock().push(step);
            Ok(())
        })
    }

    /// Waits until no other process is active, and takes its place. A node does this once.
    pub async fn take_over(&self) -> anyhow::Result<State> {
        let mut expiry = Box::pin(crate::tls::expiry(self.0.tls.clone()));
        let state = tokio::select! {
            biased;
            ended = &mut expiry => return Err(ended.into_error()),
            state = self.claim_the_role() => state?,
        };
        let term = state.term().clone();
        tokio::spawn(async move {
            tokio::select! {
                _ = term.over() => {}
                ended = expiry => term.end(ended),
            }
        });
        Ok(state)
    }

    async fn claim_the_role(&self) -> anyhow::Result<State> {
        // A catalog may refuse to upgrade from that format, and must then leave all as it was.
        while self.0.role == Role::Scheduler && self.is_in_format_1().await? {
            sleep(RETRY_PAUSE).await;
        }
        let anchor = self.anchor();
        let node = self.clone();
        let greet = async move {
            Mirror::of_sign_outs(&node).share_notes().await?;
            node.anchor().knock().await
        };
        self.now_or_with_room(greet).await?;
        self.0.fitness.note_start();
        let mut state = self.0.home.take_over(self.url()).await?;
        tokio::spawn(state.warm());
        anchor.claim(&mut state).await.map_err(Ended::into_error)?;
        self.0.witness.answer_for(self.0.role, state.clone()).await.map_err(Ended::into_error)?;
        let settings = self.settings();
        // An older catalog would go on changing the tokens where this release no longer looks.
        if self.0.role == Role::Catalog {
            let state_bucket = Bucket::new(&self.0.state_store, settings.state_access());
            if !state_bucket.has_reached_format(REGISTER_SINCE).await? {
                while self.directory().catch_up_with_the_old_place().await.is_err() {
                    let pause = state.term().during(sleep(RETRY_PAUSE).map(Ok::<_, Ended>));
                    pause.await.map_err(Ended::into_error)?;
                }
            }
            state_bucket.raise_format(settings.cluster).await?;
        }
        self.watch_tokens(&state).await.map_err(Ended::into_error)?;
        let (node, watched) = (self.clone(), state.clone());
        tokio::spawn(async move {
            let (anchor, term) = (node.anchor(), watched.term());
            let catch_up = async {
                let put_off = std::mem::take(&mut *node.0.put_off.lock());
                try_join_all(put_off).await.map_err(Ended::Halted)?;
                anchor.finish_claim(&watched).await
            };
            tokio::select! {
                _ = term.over() => {}
                Err(ended) = catch_up => term.end(ended),
                Err(ended) = anchor.until_a_loss(&watched) => term.end(ended),
                Err(ended) = anchor.keep_reserve(&watched) => term.end(ended),
            }
        });
        self.metrics(|registry| state.register_metrics(registry));
        tracing::info!(epoch = state.epoch().0, version = state.version().0, "took over the state");
        Ok(state)
    }

    fn anchor(&self) -> Anchor<'_> {
        let (store, notes) = (Arc::new(self.store().clone()), self.notes().clone());
        Anchor { store, notes, settings: self.settings(), role: self.0.role }
    }

    /// False if they are still an older catalog's, and are left to its successor.
    async fn adopt_tokens(&self, state: &State) -> Result<bool, Problem> {
        if self.0.role == Role::Catalog {
            self.directory().take_census().await;
        } else if self.directory().is_in_the_old_place().await? {
            return Ok(false);
        }
        self.directory().raise_revision(state.epoch().first_revision()).await.map(|()| true)
    }

    /// Ends the term, now or later, if the store has lost a change to the tokens.
    async fn watch_tokens(&self, state: &State) -> Result<(), Ended> {
        let (node, term, knocks) = (self.clone(), state.term().clone(), state.knocks());
        loop {
            match self.adopt_tokens(state).await {
                Ok(true) => break,
                Ok(false) => return Ok(()),
                Err(_logged) => term.during(sleep(RETRY_PAUSE).map(Ok::<_, Ended>)).await?,
            }
        }
        let lost = Ended::Halted(Halt::until_accepted(
            "the state lacks a change that was made to the tokens",
            &format!("bring back the latest `state/{}/tokens/`", self.settings().cluster),
            state.restores(),
        ));
        let whole = tokio::select! {
            whole = self.directory().whole_revision() => whole,
            ended = term.over() => return Err(ended),
        };
        let Some(revision) = whole else {
            term.end(lost.clone());
            return Err(lost);
        };
        tokio::spawn(async move {
            tokio::select! {
                _ = term.over() => {}
                () = node.directory().until_a_loss(revision, knocks) => term.end(lost),
            }
        });
        Ok(())
    }

    /// Has the notes count a change to the tokens, which lie beside the state.
    pub(crate) async fn note_a_change_of_tokens(&self) -> Result<(), Problem> {
        let Some(state) = self.0.witness.state() else { return Ok(()) };
        Ok(state.note_outside_work().await?)
    }

    /// Serves these routes while the node is not active. All others still answer 503.
    pub fn stand_by(&self, routes: Router) {
        let refusal = self.not_active();
        let routes = routes.fallback(async || ApiError(refusal)).with_state(());
        assert!(self.0.standby_routes.set(routes).is_ok(), "a standby's routes are set once");
    }

    /// Starts serving the role's routes. Call it once, after recovering from the state.
    pub fn activate(&self, routes: Router) {
        assert!(self.0.witness.state().is_some(), "a node takes over before it is active");
        // Without this, axum would rebuild each route for every request.
        assert!(self.0.routes.set(routes.with_state(())).is_ok(), "a node is activated once");
        self.0.activated.cancel();
        tracing::info!(url = self.url(), "the {} is active", self.0.role);
    }

    /// Ends the term and closes the port, for a node that shares its process with others.
    pub fn stop(&self) {
        if let Some(state) = self.0.witness.state() {
            state.term().end(Ended::Deposed("it was stopped".into()));
        }
        self.0.server.shutdown();
    }

    pub fn settings(&self) -> &Settings {
        &self.0.settings
    }

    /// Where others reach this node.
    pub fn url(&self) -> &str {
        &self.0.url
    }

    /// The data bucket.
    pub fn store(&self) -> &AmazonS3 {
        &self.0.store
    }

    /// Its role's state, without taking it over.
    pub fn state_reader(&self) -> crate::StateReader {
        self.0.home.reader()
    }

    /// Until a catalog of a later release than 0.1.0 has taken over.
    pub async fn is_in_format_1(&self) -> Result<bool, Halt> {
        let bucket = Bucket::new(&self.0.state_store, self.settings().state_access());
        Ok(!bucket.has_reached_format(2).await?)
    }

    pub async fn has_had_analysts(&self) -> Result<bool, Problem> {
        Ok(self.directory().revision().await? > 0)
    }

    pub fn answers(&self) -> &Arc<Answers> {
        &self.0.answers
    }

    pub(crate) fn bodies(&self) -> &FairSemaphore {
        &self.0.bodies
    }

    /// Adds to what `/metrics` shows. Names get the prefix `rebundle_`.
    pub fn metrics<T>(&self, register: impl FnOnce(&mut Registry) -> T) -> T {
        register(&mut self.0.registry.lock())
    }

    pub fn dialer(&self, peer: Role) -> Result<Dialer, Halt> {
        Dialer::with_witness(self.settings(), peer, self.0.witness.clone())
    }

    /// The node that is serving a request.
    pub(crate) fn of(request: &Parts) -> &Self {
        request.extensions.get().expect("routes are served through `Node::activate`")
    }

    pub(crate) fn witness(&self) -> &Arc<Witness> {
        &self.0.witness
    }

    pub(crate) fn notes(&self) -> &Notes {
        &self.0.notes
    }

    pub(crate) fn directory(&self) -> &Arc<Directory> {
        &self.0.directory
    }

    /// `read_only_store`, unless it reaches the state.
    pub(crate) fn analysts_keys(&self) -> Option<&KeyPair> {
        self.gateway().and(self.settings().read_only_store.as_ref())
    }

    pub(crate) fn gateway(&self) -> Option<&Gateway> {
        self.0.gateway.get()
    }

    fn active_routes(&self) -> Result<&Router, ApiError> {
        let in_term = self.0.witness.state().is_some_and(|state| !state.term().is_over());
        self.0.routes.get().filter(|_| in_term).ok_or_else(|| self.not_active().into())
    }

    fn not_active(&self) -> Problem {
        let role = self.0.role;
        Problem::unavailable(format!("this {role} is not the active one"))
            .hint(format!("try the other {role}s, or again in a few seconds"))
    }

    fn router(&self) -> Router {
        Router::new()
            .route("/health", get("ok\n"))
            .route("/fit", get(fit))
            .route("/ready", get(ready))
            .route("/metrics", get(metrics))
            .route("/api/v1/node", get(status))
            .fallback(role_routes)
            .layer(axum::middleware::from_fn(crate::http::options::refuse_unknown))
            .layer(axum::middleware::from_fn(release::refuse_others))
            .layer(axum::middleware::from_fn(Gateway::intercept))
            .layer(Extension(self.clone()))
    }
}

async fn fit(Extension(node): Extension<Node>) -> Result<&'static str, ApiError> {
    node.0.fitness.require(node.store(), &node.0.state_store).await?;
    Ok("fit\n")
}

async fn ready(Extension(node): Extension<Node>) -> Result<&'static str, ApiError> {
    node.active_routes().map(|_| "ready\n")
}

async fn metrics(_: Caller, Extension(node): Extension<Node>) -> Response {
    node.0.active.set(node.active_routes().is_ok().into());
    open_metrics(&node.0.registry.lock())
}

async fn status(
    _: Caller,
    Extension(node): Extension<Node>,
    headers: HeaderMap,
) -> ApiResult<NodeStatus> {
    release::refuse_unnamed_probe(&headers)?;
    Ok(Json(NodeStatus {
        role: node.0.role,
        release: Some(RELEASE.into()),
        host: crate::host_name(),
        pid: std::process::id(),
        active: node.active_routes().is_ok(),
        silent: false,
        url: Some(node.url().to_owned()),
        slots: 0,
        busy_slots: 0,
        jobs: Vec::new(),
    }))
}

async fn role_routes(
    Extension(node): Extension<Node>,
    mut request: Request,
) -> Result<Response, ApiError> {
    let (method, uri) = (request.method().clone(), request.uri().clone());
    if request.headers().contains_key(UPGRADE) {
        let _still_standing_by = timeout(LINK_HELD, node.0.activated.cancelled()).await;
    }
    let routes = node.active_routes().or_else(|error| node.0.standby_routes.get().ok_or(error))?;
    let credit = BodyCredit::default();
    request.extensions_mut().insert(credit.clone());
    let Ok(response) = routes.clone().oneshot(request).await;
    drop(credit);
    let status = response.status();
    // axum's own answers to an unknown path or method have no body.
    if matches!(status, StatusCode::NOT_FOUND | StatusCode::METHOD_NOT_ALLOWED)
        && !response.headers().contains_key(CONTENT_TYPE)
    {
        let message = format!("the {} does not serve {method} {:.200}", node.0.role, uri.path());
        return Ok((status, Json(Problem::not_found(message))).into_response());
    }
    Ok(response)
}
