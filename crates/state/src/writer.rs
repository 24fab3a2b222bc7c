//! Group commit: whatever was queued during one PUT goes into the next.
//!
//! There is no timer, and an idle writer sends nothing. A change waits for two round trips to the store,
//! and a confirmation for one.

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use futures::FutureExt;
use futures::future::try_join;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use rebundle_model::UnixMillis;
use rebundle_model::state::{Change, StateVersion, Ticket};
use slatedb::config::{CloseOptions, FlushOptions, FlushType};
use slatedb::{Db, DbSnapshot, WriteBatch};
use tokio::sync::{Notify, mpsc, oneshot, watch};

use crate::anchor::Marks;
use crate::lease::Renewal;
use crate::log::Log;
use crate::remembered::is_work;
use crate::stamp::Stamp;
use crate::unacknowledged::Unacknowledged;
use crate::{Ended, Term, VERSION_KEY, stored_key, term_key};

/// A group takes no further batch once it is this large.
const GROUP_BYTES: usize = 8 << 20;
/// A successor fetches each log object since the last flush. SlateDB would let 4,096 pile up.
const GROUPS_PER_FLUSH: u64 = 256;

#[derive(Default)]
pub(crate) struct Batch {
    pub changes: Vec<Change>,
    pub ticket: Option<Ticket>,
    pub done: Option<oneshot::Sender<()>>,
    /// It is done when those before it are, and begins no group.
    pub only_waits: bool,
}

/// What is durable so far.
pub(crate) struct Progress {
    pub ticket: watch::Sender<Ticket>,
    pub version: watch::Sender<StateVersion>,
    pub write_seconds: Histogram,
    /// Once set, changes are marked in the data bucket before they count as durable.
    pub marks: OnceLock<Arc<Marks>>,
    /// What was queued by this time is marked.
    pub marked_until: parking_lot::Mutex<UnixMillis>,
    pub knocks: watch::Sender<()>,
    /// The state without the group that is on its way to the store.
    pub before_group: parking_lot::Mutex<Option<Arc<DbSnapshot>>>,
}

impl Progress {
    pub fn new(version: StateVersion) -> Self {
        Self {
            ticket: watch::Sender::default(),
            version: watch::Sender::new(version),
            write_seconds: Histogram::new(exponential_buckets(0.001, 2.0, 14)),
            marks: OnceLock::new(),
            marked_until: rebundle_settings::host::now().wall.into(),
            knocks: watch::Sender::default(),
            before_group: None.into(),
        }
    }
}

pub(crate) struct Writer {
    pub db: Arc<Db>,
    pub term: Term,
    pub progress: Arc<Progress>,
    pub unacknowledged: Arc<Unacknowledged>,
    pub log: Log,
    pub renewal: Renewal,
}

impl Writer {
    /// Writes until the term ends or every handle is gone, and then closes the database.
    pub async fn run(self, mut queue: mpsc::UnboundedReceiver<Batch>) {
        let (Self { db, term, .. }, flush_due) = (&self, Notify::new());
        let mut status = db.subscribe();
        // Outlives the term, so that those who wait learn the real reason for its end.
        let mut waiting = Vec::new();
        let work = async {
            tokio::select! {
                outcome = self.write_groups(&mut queue, &mut waiting, &flush_due) => outcome,
                outcome = flush_when_due(db, &flush_due) => outcome,
                // A database that closed by itself, as when fenced, says why on the next call.
                () = async { drop(status.wait_for(|it| it.close_reason.is_some()).await) } => {
                    db.snapshot().map(drop)
                }
            }
        };
        if term.during(work).await.is_ok() {
            term.end(Ended::Deposed("it closed its state".into()));
        }
        close(db).await;
    }

    async fn write_groups(
        &self,
        queue: &mut mpsc::UnboundedReceiver<Batch>,
        waiting: &mut Vec<oneshot::Sender<()>>,
        flush_due: &Notify,
    ) -> Result<(), slatedb::Error> {
        let progress = &self.progress;
        while let Some(first) = queue.recv().await {
            if first.only_waits {
                let _caller_left = first.done.map(|done| done.send(()));
                continue;
            }
            let started = Instant::now();
            let version = StateVersion(progress.version.borrow().0 + 1);
            let mut group = WriteBatch::new();
            group.put(term_key(self.term.id), version.0.to_string());
            let (mut bytes, mut last_ticket, mut has_work) = (0, None, false);
            let mut next = Some(first);
            while let Some(Batch { changes, ticket, done, only_waits: _ }) = next {
                has_work |= changes.iter().any(is_work);
                for Change { key, value } in changes {
                    bytes += key.len() + value.as_ref().map_or(0, Vec::len);
                    match value {
                        Some(value) => group.put_bytes(stored_key(&key).into(), value.into()),
                        None => group.delete(stored_key(&key)),
                    }
                }
                last_ticket = ticket.or(last_ticket);
                waiting.extend(done);
                next = if bytes < GROUP_BYTES { queue.try_recv().ok() } else { None };
            }
            group.put(VERSION_KEY, Stamp::of(version));
            if bytes > 0 {
                self.change(group, has_work).await?
            } else {
                self.confirm(group).await?
            }

            // The version goes first, so that no answer leaves with a version older than its write.
            progress.version.send_replace(version);
            if let Some(ticket) = last_ticket {
                progress.ticket.send_replace(ticket);
            }
            for done in waiting.drain(..) {
                let _caller_left = done.send(());
            }
            progress.write_seconds.observe(started.elapsed().as_secs_f64());
            if version.0.is_multiple_of(GROUPS_PER_FLUSH) {
                flush_due.notify_one();
            }
        }
        Ok(())
    }

    async fn change(&self, mut group: WriteBatch, has_work: bool) -> Result<(), slatedb::Error> {
        let (gathered, marks) = (rebundle_settings::host::now().wall, self.progress.marks.get());
        for (key, value) in marks.into_iter().flat_map(|marks| marks.count(has_work)) {
            group.put(stored_key(&key), value);
        }
        self.store(group).await?;
        let is_ours = self.log.is_still_ours(&self.db);
        let mark = async {
            if let Some(marks) = marks
                && marks.make(&self.term, has_work).await
            {
                *self.progress.marked_until.lock() = gathered;
            }
        };
        // The mark of a write that a successor lacks would halt that successor.
        if self.renewal.is_fresh() {
            return try_join(is_ours, mark.map(Ok)).await.map(drop);
        }
        is_ours.await?;
        mark.await;
        Ok(())
    }

    /// It has nothing that a successor must inherit, so either proof may come first.
    async fn confirm(&self, group: WriteBatch) -> Result<(), slatedb::Error> {
        try_join(self.store(group), self.log.is_still_ours(&self.db)).await?;
        // Its version, once other nodes had heard of it, would halt a successor that lacks it.
        if self.renewal.is_fresh() { Ok(()) } else { self.log.is_still_ours(&self.db).await }
    }

    async fn store(&self, group: WriteBatch) -> Result<(), slatedb::Error> {
        *self.progress.before_group.lock() = Some(self.db.snapshot()?);
        let written = self.db.write(group).await?;
        self.db.flush().await?;
        written.await_durable().await?;
        *self.progress.before_group.lock() = None;
        self.unacknowledged.settle(&self.db).await
    }
}

pub(crate) async fn close(db: &Db) {
    let without_flush = CloseOptions::default().with_flush_type(None);
    if let Err(error) = db.close_with_options(without_flush).await {
        tracing::debug!(%error, "closing the state");
    }
}

async fn flush_when_due(db: &Db, due: &Notify) -> Result<(), slatedb::Error> {
    loop {
        due.notified().await;
        db.flush_with_options(FlushOptions { flush_type: FlushType::MemTable }).await?;
    }
}
