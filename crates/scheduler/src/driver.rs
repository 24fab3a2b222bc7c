//! The one thread that steps the core, and the handle through which everything else reaches it.
//!
//! The thread never waits for a socket or the store. Writes and messages are queued, and reads are
//! tasks whose answers come back as events.

use std::collections::HashMap;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, Instant};

use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use rebundle_model::api::runs::{FunctionRun, RunStatus};
use rebundle_model::catalog_link::{Request, RequestId};
use rebundle_model::inspection_link::InspectReply;
use rebundle_model::state::Record;
use rebundle_model::time::Now;
use rebundle_model::worker_link::ToWorker;
use rebundle_model::{Problem, RunId, TableName};
use rebundle_node::link::Sender;
use rebundle_node::{Ended, State, now};
use rebundle_scheduler_core::{
    Action, Answer, CallId, Command, Described, Event, LinkId, Lookup, Panicked, Scheduler,
};
use tokio::runtime::Handle;
use tokio::sync::{broadcast, mpsc, oneshot};
use tokio::time::timeout;

use crate::listings::Listings;

/// Inputs that may wait for the thread. Past this, links stop reading their sockets.
const INBOX: usize = 8192;
/// Inputs that share one step, and so one write and one round of dispatch.
const BATCH: usize = 1000;
/// A listener that falls further behind than this is told so, and looks for itself.
const ENDINGS_KEPT: usize = 1024;
/// On the link to the catalog. One more is dropped, as if it were lost.
const MAX_WAITING_REQUESTS: usize = 96;
/// How long a call may wait for the catalog and the store.
const CALL_DEADLINE: Duration = Duration::from_secs(60);

type Query = Box<dyn FnOnce(&mut Scheduler, Now) + Send>;

pub enum Input {
    Event(Event),
    WorkerUp(LinkId, Sender<ToWorker>),
    CatalogUp(Sender<Request>),
    InspectionLinkUp(Sender<InspectReply>),
    Call(Command, oneshot::Sender<Result<Answer, Problem>>),
    Query(Query),
}

#[derive(Clone)]
pub struct Core {
    inbox: mpsc::Sender<Input>,
    endings: broadcast::Sender<RunId>,
    /// Every lease and every answer waits for the step that is under way.
    pub step_seconds: Histogram,
}

impl Core {
    /// The receiver completes if the thread panics.
    pub fn start(
        scheduler: Scheduler,
        state: State,
        listings: Listings,
    ) -> io::Result<(Self, oneshot::Receiver<()>)> {
        let (inbox, inputs) = mpsc::channel(INBOX);
        let step_seconds = Histogram::new(exponential_buckets(0.0002, 4.0, 8));
        let core = Self { inbox, endings: broadcast::Sender::new(ENDINGS_KEPT), step_seconds };
        tokio::spawn(core.clone().report_durable(state.clone()));
        let driver = Driver {
            scheduler,
            core: core.clone(),
            state,
            listings,
            runtime: Handle::current(),
            workers: HashMap::new(),
            catalog: None,
            inspections: None,
            calls: HashMap::new(),
            last_call: 0,
        };
        let (alive, stopped) = oneshot::channel();
        std::thread::Builder::new().name("scheduler-core".into()).spawn(move || {
            let _alive = alive;
            driver.run(inputs);
        })?;
        Ok((core, stopped))
    }

    /// If the thread is gone, so is the process in a moment.
    pub async fn post(&self, input: Input) {
        let _ = self.inbox.send(input).await;
    }

    pub async fn event(&self, event: Event) {
        self.post(Input::Event(event)).await;
    }

    /// For every command but `Describe`.
    pub async fn call_on_run(&self, command: Command) -> Result<RunStatus, Problem> {
        match self.call(command).await? {
            Answer::Run(status) => Ok(*status),
            Answer::Described(_) => unreachable!("a command on a run is answered with its status"),
        }
    }

    pub async fn describe(
        &self,
        sources: Vec<TableName>,
        request: &FunctionRun,
    ) -> Result<Described, Problem> {
        let (target, redo) = (request.into.clone(), request.redo.clone());
        match self.call(Command::Describe { sources, target, redo }).await? {
            Answer::Described(described) => Ok(described),
            Answer::Run(_) => unreachable!("`Describe` is about no run"),
        }
    }

    /// The command takes its course even if this gives up waiting.
    async fn call(&self, command: Command) -> Result<Answer, Problem> {
        let (reply, answer) = oneshot::channel();
        self.post(Input::Call(command, reply)).await;
        let late = |_| {
            Problem::unavailable("the scheduler is still waiting for the catalog or the store")
                .hint("the same request is safe to send again; `rebundle nodes` shows who is up")
        };
        timeout(CALL_DEADLINE, answer).await.map_err(late)?.map_err(stopping)?
    }

    /// Reads the core's memory. What it sees may be stale or not durable yet: see [`State::confirm`].
    pub async fn query<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Scheduler, Now) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        self.between_steps(|scheduler, now| query(scheduler, now)).await
    }

    /// See [`Scheduler::expect_resume`].
    pub async fn expect_resume(
        &self,
        run: RunId,
        revision: u64,
    ) -> Result<Option<RequestId>, Problem> {
        self.between_steps(move |scheduler, _| scheduler.expect_resume(&run, revision)).await?
    }

    /// The term outlives a panic of `query`, so that must leave nothing half changed.
    async fn between_steps<T: Send + 'static>(
        &self,
        query: impl FnOnce(&mut Scheduler, Now) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let (reply, answer) = oneshot::channel();
        let query = move |scheduler: &mut Scheduler, now| drop(reply.send(query(scheduler, now)));
        self.post(Input::Query(Box::new(query))).await;
        answer.await.map_err(stopping)
    }

    /// Runs that end from now on.
    pub fn endings(&self) -> broadcast::Receiver<RunId> {
        self.endings.subscribe()
    }

    async fn report_durable(self, state: State) {
        let mut durable = state.durable();
        durable.mark_changed();
        while durable.changed().await.is_ok() {
            let ticket = *durable.borrow_and_update();
            self.event(Event::Durable(ticket)).await;
        }
    }
}

pub fn stopping<E>(_: E) -> Problem {
    Problem::unavailable("this scheduler is stopping")
}

struct Driver {
    scheduler: Scheduler,
    core: Core,
    state: State,
    listings: Listings,
    runtime: Handle,
    workers: HashMap<LinkId, Sender<ToWorker>>,
    catalog: Option<Sender<Request>>,
    inspections: Option<Sender<InspectReply>>,
    calls: HashMap<CallId, oneshot::Sender<Result<Answer, Problem>>>,
    last_call: u64,
}

impl Driver {
    fn run(mut self, mut inputs: mpsc::Receiver<Input>) {
        let runtime = self.runtime.clone();
        let _context = runtime.enter();
        let mut batch = Vec::with_capacity(BATCH);
        let (mut events, mut queries) = (vec![Event::Tick], Vec::<Query>::new());
        loop {
            let (at, began) = (now(), Instant::now());
            if at.tick >= self.scheduler.next_wake() {
                events.push(Event::Tick);
            }
            events.extend(queries.first().map(|_| Event::Flush));
            if !events.is_empty() {
                match self.scheduler.catching(|it| it.step_all(at, events.drain(..))) {
                    Ok(actions) => actions.into_iter().for_each(|action| self.perform(action)),
                    Err(Panicked(changes)) => {
                        let _ends_either_way = runtime.block_on(self.state.commit(changes));
                        return;
                    }
                }
            }
            // Only now has every change that a query can see been handed to the store.
            for query in queries.drain(..) {
                // Only its caller goes without an answer.
                let _logged = catch_unwind(AssertUnwindSafe(|| query(&mut self.scheduler, at)));
            }
            self.core.step_seconds.observe(began.elapsed().as_secs_f64());

            let idle = self.scheduler.next_wake() - now().tick;
            let _ = runtime.block_on(timeout(idle, inputs.recv_many(&mut batch, BATCH)));
            for input in batch.drain(..) {
                self.sort(input, &mut events, &mut queries);
            }
        }
    }

    fn sort(&mut self, input: Input, events: &mut Vec<Event>, queries: &mut Vec<Query>) {
        match input {
            Input::Event(event) => {
                if let Event::LinkClosed(link) = &event {
                    self.workers.remove(link);
                }
                events.push(event);
            }
            Input::WorkerUp(link, sender) => drop(self.workers.insert(link, sender)),
            Input::CatalogUp(sender) => {
                self.catalog = Some(sender);
                events.push(Event::CatalogUp);
            }
            Input::InspectionLinkUp(sender) => {
                self.inspections = Some(sender);
                events.push(Event::InspectionLinkOpened);
            }
            Input::Call(command, reply) => {
                self.last_call += 1;
                let call = CallId(self.last_call);
                self.calls.insert(call, reply);
                events.push(Event::Call { call, command });
            }
            Input::Query(query) => queries.push(query),
        }
    }

    fn perform(&mut self, action: Action) {
        match action {
            Action::Write { ticket, changes } => self.state.submit(ticket, changes),
            Action::Read { read, lookup } => {
                let (core, state) = (self.core.clone(), self.state.clone());
                tokio::spawn(async move {
                    // An error has ended the term.
                    if let Ok(records) = look_up(&state, lookup).await {
                        core.event(Event::Loaded { read, records }).await;
                    }
                });
            }
            Action::FetchListing { table, version, from } => {
                let (core, listings) = (self.core.clone(), self.listings.clone());
                tokio::spawn(async move {
                    let listing = listings.get_eventually((table, version, from)).await;
                    core.event(Event::Listing { table, version, from, listing }).await;
                });
            }
            Action::ToWorker { link, message } => {
                if let Some(worker) = self.workers.get(&link) {
                    worker.send(message);
                }
            }
            Action::CloseLink(link) => {
                if let Some(worker) = self.workers.remove(&link) {
                    worker.close();
                }
            }
            Action::ToCatalog(request) => {
                // The core asks again for whatever is not answered, so copies must not pile up.
                if let Some(catalog) = &self.catalog
                    && catalog.waiting() < MAX_WAITING_REQUESTS
                {
                    catalog.send(request);
                }
            }
            Action::Inspected(reply) => {
                if let Some(catalog) = &self.inspections {
                    catalog.send(reply);
                }
            }
            Action::Answer { call, answer } => {
                let reply = self.calls.remove(&call).expect("a call is answered once");
                let _ = reply.send(answer);
            }
            Action::Ended(run) => {
                let state = self.scheduler.status(now(), &run).map(|status| status.state);
                tracing::info!(%run, state = state.map(tracing::field::display), "a run ended");
                let _ = self.core.endings.send(run);
            }
            Action::Alarm(message) => tracing::error!("{message}"),
        }
    }
}

pub async fn look_up(state: &State, lookup: Lookup) -> Result<Vec<Record>, Ended> {
    match lookup {
        Lookup::Key(key) => Ok(Vec::from_iter(state.get(&key).await?.map(|value| (key, value)))),
        Lookup::Prefix(prefix) => state.scan(&prefix).await,
    }
}
