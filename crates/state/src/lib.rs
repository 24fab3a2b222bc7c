//! A role's durable state on the store, and the right to change it.
//!
//! - Batches are atomic, and become durable in the order in which they were queued.
//! - Nothing is reported or read back before it is durable.
//! - Once a successor has opened the state, nothing more becomes durable here, however long this
//!   process was paused. That rests on conditional PUT alone. The lease only picks the successor.
//! - A store that is down delays every call, and does not end the term. A damaged state halts.

mod anchor;
mod audit;
mod cache;
pub mod checks;
mod checksum;
mod clock;
mod damage;
mod home;
mod lease;
mod log;
pub mod notes;
mod objects;
mod probe;
mod read;
mod reader;
pub mod register;
mod remembered;
mod reserve;
mod stamp;
mod term;
mod unacknowledged;
mod writer;

use std::ops::Range;
use std::sync::Arc;

use rebundle_model::Epoch;
use rebundle_model::state::{Change, Record, StateVersion, Ticket};
use rebundle_model::{Problem, UnixMillis};
use serde::{Deserialize, Serialize};
use slatedb::Db;
use tokio::sync::{mpsc, oneshot, watch};
use uuid::Uuid;

pub use self::anchor::Anchor;
pub use self::home::Home;
use self::read::Reader;
pub use self::read::Snapshot;
pub use self::reader::StateReader;
pub use self::term::{Ended, Term};
use self::writer::{Batch, Progress};

/// Keeps a role's records apart from [`VERSION_KEY`] and each [`term_key`].
const RECORDS: &str = "r/";
const VERSION_KEY: &str = "version";
/// Nobody reads it.
const OUTSIDE_WORK_KEY: &str = "outside_work";

fn stored_key(key: &str) -> String {
    format!("{RECORDS}{key}")
}

/// Holds the last version that a term wrote.
fn term_key(term: Uuid) -> String {
    format!("term/{term}")
}

/// A durable version of a role's state, and the term that had it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    pub version: StateVersion,
    term: Uuid,
}

/// One term's handle on a role's state. Dropping the last clone ends the term.
#[derive(Clone)]
pub struct State {
    db: Arc<Db>,
    epoch: Epoch,
    restores: u16,
    term: Term,
    reader: Reader,
    /// The version that earlier terms left.
    inherited: StateVersion,
    /// Unbounded here because the state machines bound what they have in flight.
    queue: mpsc::UnboundedSender<Batch>,
    progress: Arc<Progress>,
}

impl State {
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Rises each time that the operator accepts an older state.
    pub fn restores(&self) -> u16 {
        self.restores
    }

    /// Queues one atomic batch. [`State::durable`] reaches `ticket` once it is on the store.
    pub fn submit(&self, ticket: Ticket, changes: Vec<Change>) {
        let _fails_once_ended =
            self.queue.send(Batch { changes, ticket: Some(ticket), ..Batch::default() });
    }

    /// The highest ticket that is durable, as are all before it.
    pub fn durable(&self) -> watch::Receiver<Ticket> {
        self.progress.ticket.subscribe()
    }

    /// Queues one atomic batch now, and resolves once it is durable.
    pub fn commit(&self, changes: Vec<Change>) -> impl Future<Output = Result<(), Ended>> + use<> {
        self.until_done(Batch { changes, ..Batch::default() })
    }

    /// Resolves once all that is queued now is durable. It writes nothing, and so proves nothing more.
    pub fn flushed(&self) -> impl Future<Output = Result<(), Ended>> + use<> {
        self.until_done(Batch { only_waits: true, ..Batch::default() })
    }

    fn until_done(&self, batch: Batch) -> impl Future<Output = Result<(), Ended>> + use<> {
        let (done, durable) = oneshot::channel();
        let _fails_once_ended = self.queue.send(Batch { done: Some(done), ..batch });
        let term = self.term.clone();
        async move { term.during(durable).await }
    }

    /// Proves that this process was still the writer at some moment after the call.
    ///
    /// It is a real write, since a fenced SlateDB notices nothing less. Concurrent calls share one.
    pub fn confirm(&self) -> impl Future<Output = Result<(), Ended>> + use<> {
        self.commit(Vec::new())
    }

    /// For a change that is stored beside the state. A store from before it then halts this node.
    pub async fn note_outside_work(&self) -> Result<(), Ended> {
        self.commit(vec![Change::put(OUTSIDE_WORK_KEY.into(), &self.version())]).await?;
        if let Some(marks) = self.progress.marks.get() {
            marks.note().await;
        }
        Ok(())
    }

    /// Fills a new term's cache. Reads need not wait for that.
    pub fn warm(&self) -> impl Future<Output = ()> + use<> {
        cache::warm(self.db.clone(), self.reader.guard.role, self.term.clone())
    }

    /// A handle whose reads wait their turns apart from those of all others.
    #[must_use]
    pub fn with_own_turns(&self) -> Self {
        Self { reader: Reader::new(self.reader.guard.clone()), ..self.clone() }
    }

    pub async fn get(&self, key: &str) -> Result<Option<Vec<u8>>, Ended> {
        self.reader.get(&*self.db, &stored_key(key)).await
    }

    /// Every record whose key starts with `prefix`, in key order.
    pub async fn scan(&self, prefix: &str) -> Result<Vec<Record>, Ended> {
        self.reader.scan(&*self.db, prefix).await
    }

    /// The first `limit` records in `keys`.
    pub async fn scan_range(
        &self,
        keys: Range<String>,
        limit: usize,
    ) -> Result<Vec<Record>, Ended> {
        self.reader.scan_range(&*self.db, keys, limit).await
    }

    /// One durable moment, no older than the call, for several reads that must agree.
    pub async fn snapshot(&self) -> Result<Snapshot, Ended> {
        let before_group = self.progress.before_group.lock().clone();
        self.reader.snapshot(before_group).await
    }

    /// Halts the node over a record that was read here and makes no sense.
    pub fn undecodable(&self, evidence: String) -> Ended {
        self.reader.guard.undecodable(evidence)
    }

    /// How far the durable state has come.
    pub fn version(&self) -> StateVersion {
        *self.progress.version.borrow()
    }

    pub fn mark(&self) -> Mark {
        Mark { version: self.version(), term: self.term.id }
    }

    /// Whether this state descends from the one that a term marked, after a write of its own.
    ///
    /// A version alone cannot tell, since a state that was restored reaches each lost one again.
    pub async fn descends_from(&self, mark: Mark) -> Result<bool, Ended> {
        if mark.term == self.term.id {
            return Ok(true);
        }
        let last = self.reader.get(&*self.db, &term_key(mark.term)).await?;
        let last = last.and_then(|last| serde_json::from_slice::<StateVersion>(&last).ok());
        Ok(last.is_some_and(|last| mark.version <= last))
    }

    /// Whether another term is sure to have made writes that this one did not inherit: either this
    /// process has been deposed, or the store has lost them.
    pub async fn lacks(&self, mark: Mark) -> Result<bool, Ended> {
        // Each start that halts writes too, so in the end it inherits as high a version as was lost.
        Ok(mark.term != self.term.id
            && (mark.version > self.inherited || !self.descends_from(mark).await?))
    }

    /// Resolves when the term is over, with the error that the process should exit with.
    pub async fn ended(&self) -> anyhow::Error {
        self.term.over().await.into_error()
    }

    /// The error to exit with when a step has failed. If it ended the term, that may be a halt.
    pub fn explain(&self, error: impl Into<anyhow::Error>) -> anyhow::Error {
        self.term.ending().map_or_else(|| error.into(), Ended::into_error)
    }

    pub fn term(&self) -> &Term {
        &self.term
    }

    /// Changes when a node of this role has started, and has shown its notes.
    pub fn knocks(&self) -> watch::Receiver<()> {
        self.progress.knocks.subscribe()
    }

    /// Fails if this term took over a full data bucket, and has not shown that no other state serves it.
    pub fn require_right_to_delete(&self) -> Result<(), Problem> {
        if !self.progress.marks.get().is_some_and(|marks| marks.may_be_a_copy()) {
            return Ok(());
        }
        Err(Problem::conflict(
            "this catalog deletes nothing yet: it started on a full data bucket whose `anchor/catalog/reserve/` \
             is used up or missing, and so cannot tell itself from a copy",
        )
        .hint("make room for a few small objects in another way, such as a higher quota, and try again"))
    }

    /// Fails while a restore of an older state could undo a change so far, and no node notice.
    pub async fn require_marked(&self) -> Result<(), Problem> {
        match self.progress.marks.get() {
            Some(marks) if !marks.cover_all().await => Err(Problem::unavailable(
                "the data bucket takes no writes, so the outcome cannot be confirmed yet",
            )
            .hint("if it is full, `drop` and `gc` make room; then look before you ask again")),
            _ => Ok(()),
        }
    }

    /// As [`Self::require_marked`], for a change that was made `at` that time.
    pub async fn require_marked_as_of(&self, at: UnixMillis) -> Result<(), Problem> {
        if at <= *self.progress.marked_until.lock() {
            return Ok(());
        }
        self.require_marked().await
    }

    pub fn inherited(&self) -> StateVersion {
        self.inherited
    }

    pub fn register_metrics(&self, registry: &mut prometheus_client::registry::Registry) {
        let help = "Time for one group of state changes to become durable";
        registry.register("state_write_seconds", help, self.progress.write_seconds.clone());
    }
}
