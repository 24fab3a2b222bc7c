//! Notices a store that has lost the last moments of the log.
//!
//! The lease shows a store that has gone back past a renewal. A shorter loss would leave a hole in
//! the log, which this process would write past without knowing. So once each write is older than
//! a renewal, its log object is looked for. An idle state costs no request.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use futures::TryStreamExt;
use object_store::ObjectStore;
use object_store::path::Path;
use rebundle_model::api::nodes::Role;
use rebundle_model::state::StateVersion;
use rebundle_settings::Halt;
use slatedb::Db;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::lease::RENEW_EVERY;
use crate::{Ended, Term};

/// How many renewals a write waits for its turn.
const ROUNDS_BEHIND: usize = 2;
const LOOKS_BEFORE_MISSING: u32 = 10;

pub(crate) struct Audit {
    store: Arc<dyn ObjectStore>,
    log: Path,
    db: Arc<Db>,
    /// Log objects are numbered in a row. Those up to this one need no more looking for.
    found: u64,
}

impl Audit {
    /// Call it before the term's first write.
    pub async fn begin(store: Arc<dyn ObjectStore>, db_path: Path, db: Arc<Db>) -> Self {
        let found = db.manifest().replay_after_wal_id();
        let audit = Self { store, log: db_path.join("wal"), db, found };
        // Too low a start only makes the audit lag. It never makes it cry wolf.
        let newest = audit.stored().await.ok().and_then(|numbers| numbers.last().copied());
        Self { found: newest.unwrap_or(found), ..audit }
    }

    /// Ends the term if a write that was reported durable is gone.
    pub async fn keep(
        mut self,
        role: Role,
        term: Term,
        version: watch::Receiver<StateVersion>,
        inherited: StateVersion,
    ) {
        tokio::select! {
            _ = term.over() => {}
            lost = self.until_a_loss(|| version.borrow().0 - inherited.0) => {
                if let Some(lost) = lost {
                    let what = format_args!("write {lost} of the {role}'s log is missing");
                    term.end(Ended::Halted(Halt::gone_back(what)));
                }
            }
        }
    }

    /// None once the database has closed.
    async fn until_a_loss(&mut self, writes: impl Fn() -> u64) -> Option<u64> {
        let start = self.found;
        let mut written = VecDeque::from([start; ROUNDS_BEHIND]);
        let mut misses = 0;
        loop {
            sleep(RENEW_EVERY).await;
            // Each write takes at least one object.
            written.push_back(start + writes());
            let due = written.pop_front()?;
            if self.found >= due {
                continue;
            }
            let Ok(stored) = self.stored().await else { continue };
            // What a flush has covered may be collected. This is read after the listing.
            self.found = self.found.max(self.db.manifest().replay_after_wal_id());
            while self.found < due && stored.contains(&(self.found + 1)) {
                self.found += 1;
            }
            misses = if self.found < due { misses + 1 } else { 0 };
            if misses == LOOKS_BEFORE_MISSING {
                // A successor may have collected it. Then this process is fenced, and this fails.
                self.db.refresh_manifest().await.ok()?;
                return Some(self.found + 1);
            }
        }
    }

    async fn stored(&self) -> object_store::Result<BTreeSet<u64>> {
        let after = self.log.clone().join(format!("{:020}.sst", self.found));
        let number = |path: &Path| path.filename()?.strip_suffix(".sst")?.parse::<u64>().ok();
        let objects = self.store.list_with_offset(Some(&self.log), &after);
        objects.try_filter_map(async |object| Ok(number(&object.location))).try_collect().await
    }
}
