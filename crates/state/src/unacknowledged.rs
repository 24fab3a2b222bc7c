//! Keeps anything from resting on a log object that the store has not acknowledged.
//!
//! Such an object has won its number, so the log cannot go on without it, and it may be lost later.
//! So its contents are flushed into a table, after which no successor reads the log that far back.
//! Until then, no write is reported and no read returns.

use object_store::path::Path;
use parking_lot::Mutex;
use slatedb::config::{FlushOptions, FlushType};
use slatedb::{Db, Error};
use tokio::sync::watch;

use crate::VERSION_KEY;

#[derive(Debug, Default)]
pub(crate) struct Unacknowledged {
    /// These two are numbers of log objects.
    raised: watch::Sender<u64>,
    settled: watch::Sender<u64>,
    /// The last log object or manifest that was acknowledged, which nothing collects yet.
    pub last_stored: Mutex<Option<Path>>,
}

impl Unacknowledged {
    pub fn raise(&self, log_object: u64) {
        self.raised.send_modify(|raised| *raised = log_object.max(*raised));
    }

    /// Only the writer calls this, between two writes.
    pub async fn settle(&self, db: &Db) -> Result<(), Error> {
        while *self.settled.borrow() < *self.raised.borrow() {
            flush(db).await?;
            self.settled.send_replace(db.manifest().replay_after_wal_id());
            if *self.settled.borrow() < *self.raised.borrow() {
                // Another flush took the object's rows before it had counted the object.
                touch(db).await?;
            }
        }
        Ok(())
    }

    /// Waits for those that there are now.
    pub async fn settled(&self) {
        let raised = *self.raised.borrow();
        if *self.settled.borrow() < raised {
            drop(self.settled.subscribe().wait_for(|settled| *settled >= raised).await);
        }
    }
}

/// Makes the state independent of every log object that it has replayed.
pub(crate) async fn leave_the_log(db: &Db) -> Result<(), Error> {
    let before = db.manifest().replay_after_wal_id();
    // No write comes first. Behind an object that the store then drops, it would make that a loss.
    flush(db).await?;
    if db.manifest().replay_after_wal_id() == before {
        touch(db).await?;
        flush(db).await?;
    }
    Ok(())
}

/// A write that changes nothing, since a flush with no rows would do nothing.
async fn touch(db: &Db) -> Result<(), Error> {
    if let Some(stamp) = db.get(VERSION_KEY).await? {
        db.put(VERSION_KEY, stamp).await?;
    }
    db.flush().await
}

async fn flush(db: &Db) -> Result<(), Error> {
    db.flush_with_options(FlushOptions { flush_type: FlushType::MemTable }).await
}
