//! Feeds the core one event at a time, and carries out what it decides.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use rebundle_catalog_core::{
    Action, Answer, Catalog, Command, Config, Event, LongRead, Note, Peer, Records, Result,
    only_confirms,
};
use rebundle_iceberg::Warehouse;
use rebundle_model::Problem;
use rebundle_model::catalog_link::{Reply, Request};
use rebundle_model::digest::DigestKey;
use rebundle_model::layout::Digest;
use rebundle_node::Node;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinSet, block_in_place};

use crate::cached::CachedState;
use crate::file_checks::FileChecks;
use crate::metrics::Metrics;
use crate::recent::Recent;
use crate::stored::Stored;

/// Messages waiting for the core. Past this, their senders wait.
const QUEUE: usize = 64;
/// Each keeps the core busy for a few milliseconds.
const COMMANDS_AT_ONCE: usize = 8;

/// Takes the replies for one link. The core bounds how many can be due.
pub type Replies = mpsc::UnboundedSender<Reply>;

enum Message {
    Request(Peer, Request, Replies, Instant),
    Command(Peer, Command, oneshot::Sender<Result<Answer>>),
}

/// The way to the core.
#[derive(Clone)]
pub struct Inbox {
    queue: mpsc::Sender<Message>,
    peers: Arc<AtomicU64>,
}

impl Inbox {
    pub fn new_peer(&self) -> Peer {
        Peer(self.peers.fetch_add(1, Ordering::Relaxed))
    }

    pub async fn request(&self, peer: Peer, request: Request, replies: Replies) -> Result<()> {
        self.queue
            .send(Message::Request(peer, request, replies, Instant::now()))
            .await
            .map_err(stopped)
    }

    /// Returns once what the command changed is durable.
    pub async fn command(&self, command: Command) -> Result<Answer> {
        let (answer, answered) = oneshot::channel();
        let message = Message::Command(self.new_peer(), command, answer);
        self.queue.send(message).await.map_err(stopped)?;
        answered.await.map_err(stopped)?
    }

    /// One after another, so that commits get their turns between.
    pub async fn commands(&self, commands: Vec<Command>) -> Result<()> {
        for command in commands {
            self.command(command).await?;
        }
        Ok(())
    }

    /// For those that need no order. A few share each write to the store, and commits still get their turns.
    pub async fn independent_commands(&self, commands: Vec<Command>) -> Result<()> {
        let each = stream::iter(commands).map(Ok);
        each.try_for_each_concurrent(COMMANDS_AT_ONCE, |it| self.command(it).map_ok(drop)).await
    }
}

fn stopped<E>(_: E) -> Problem {
    Problem::unavailable("the catalog stopped before it could answer")
}

pub struct Driver {
    core: Catalog,
    state: CachedState,
    records: Arc<Recent>,
    file_checks: Arc<FileChecks>,
    metrics: Metrics,
    warehouse: Warehouse,
    queue: mpsc::Receiver<Message>,
    /// How long the latest request was in that.
    queue_wait: Duration,
    links: HashMap<Peer, Replies>,
    callers: HashMap<Peer, oneshot::Sender<Result<Answer>>>,
    /// What the core has asked to be done beside its loop.
    tasks: JoinSet<Event>,
}

impl Driver {
    pub async fn recover(
        node: &Node,
        state: &CachedState,
        records: &Recent,
        file_checks: &Arc<FileChecks>,
        metrics: &Metrics,
        warehouse: &Warehouse,
    ) -> Result<(Self, Inbox)> {
        let settings = &node.settings().catalog;
        let config = Config {
            retention: settings.retention,
            testing: settings.testing,
            fresh_key: Some(DigestKey(Digest(rand::random()))),
            catches_panics: true,
            ..Config::default()
        };
        let (sender, queue) = mpsc::channel(QUEUE);
        let driver = Self {
            core: crate::stored::read(state, move |it| Catalog::recover(config, it)).await?,
            state: state.clone(),
            records: Arc::new(records.for_the_loop(metrics.read_seconds.clone())),
            file_checks: file_checks.clone(),
            metrics: metrics.clone(),
            warehouse: warehouse.clone(),
            queue,
            queue_wait: Duration::ZERO,
            links: HashMap::new(),
            callers: HashMap::new(),
            tasks: JoinSet::new(),
        };
        Ok((driver, Inbox { queue: sender, peers: Arc::default() }))
    }

    /// Returns only when the term is over.
    pub async fn run(mut self) -> anyhow::Result<()> {
        let mut durable = self.state.durable();
        let records = self.records.clone();
        loop {
            let wait = self.core.next_wake().map(|due| due - rebundle_node::now().tick);
            // Work that is under way goes first, so that a flood of requests cannot starve it.
            let event = tokio::select! {
                biased;
                changed = durable.changed() => {
                    changed?;
                    Event::Durable(*durable.borrow_and_update())
                }
                Some(event) = self.tasks.join_next() => event?,
                Some(message) = self.queue.recv() => self.receive(message),
                () = tokio::time::sleep(wait.unwrap_or(Duration::MAX)) => Event::Wake,
            };
            let started = Instant::now();
            let actions = block_in_place(|| self.core.step(rebundle_node::now(), &*records, event));
            self.metrics.busy_seconds.inc_by(started.elapsed().as_secs_f64());
            for action in actions {
                self.perform(action);
            }
        }
    }

    fn receive(&mut self, message: Message) -> Event {
        match message {
            Message::Request(peer, request, replies, queued) => {
                self.queue_wait = queued.elapsed();
                self.metrics.requests.inc();
                self.links.retain(|_, replies| !replies.is_closed());
                self.links.insert(peer, replies);
                Event::Request(peer, request)
            }
            Message::Command(peer, command, answer) => {
                self.callers.insert(peer, answer);
                Event::Command(peer, command)
            }
        }
    }

    /// Whoever has hung up asks again, so a reply that cannot be delivered is dropped.
    fn perform(&mut self, action: Action) {
        match action {
            // Such a batch needs no mark in the data bucket.
            Action::Persist(ticket, changes) if only_confirms(&changes) => {
                self.records.submit(ticket, Vec::new())
            }
            Action::Persist(ticket, changes) => self.records.submit(ticket, changes),
            Action::CheckFiles(check, files) => {
                let file_checks = self.file_checks.clone();
                self.tasks.spawn(async move {
                    Event::FilesChecked(check, file_checks.for_commits(files).await)
                });
            }
            Action::LongRead(read) => drop(self.tasks.spawn(long_read(self.state.clone(), read))),
            Action::Reply(peer, mut reply) => {
                reply.busy_ms = rebundle_model::time::millis(self.queue_wait);
                if let Some(replies) = self.links.get(&peer) {
                    let _ = replies.send(reply);
                }
            }
            Action::Answer(peer, answer) => {
                if matches!(answer, Ok(Answer::Table(_) | Answer::Restored(_))) {
                    self.warehouse.changed();
                }
                if let Some(caller) = self.callers.remove(&peer) {
                    let _ = caller.send(answer);
                }
            }
            Action::Note(note) => {
                match note {
                    Note::Due(table) => self.warehouse.make_due(table),
                    Note::Named => self.warehouse.changed(),
                    _ => {}
                }
                self.metrics.note(&note);
            }
        }
    }
}

async fn long_read(state: CachedState, read: LongRead) -> Event {
    let snapshot = state.snapshot().await.map(Stored::At).map_err(Problem::from);
    let records = snapshot.as_ref().map(|it| it as &dyn Records).map_err(Problem::clone);
    Event::LongReadEnded(block_in_place(|| read.run(records)))
}
