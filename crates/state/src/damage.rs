//! Tells a damaged state, which halts the node, from a passing error, which only delays it.
//!
//! A restart cures no damage, and SlateDB would try for ever to read an object that is cut short, or
//! to compact a corrupt one. But it also reports a passing 404 as bad data. So no 404 counts here:
//! whether an object is there is read from a listing. And nothing counts until it has been seen many
//! times in a row, by a process that has not been deposed.

use std::collections::BTreeSet;
use std::error::Error as _;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStore;
use object_store::path::Path;
use rebundle_model::api::nodes::Role;
use rebundle_settings::Halt;
use slatedb::admin::Admin;
use slatedb::{Db, Error, ErrorKind};
use tokio::time::sleep;

use crate::unacknowledged::Unacknowledged;
use crate::{Ended, Term, objects, read};

pub(crate) const TRIES_BEFORE_DAMAGED: u32 = 10;
pub(crate) const DAMAGE_PAUSE: Duration = Duration::from_secs(1);
const PATROL_EVERY: Duration = Duration::from_secs(30);

fn is_not_found(error: &Error) -> bool {
    let from_the_store =
        error.source().and_then(|it| it.downcast_ref::<Arc<object_store::Error>>());
    from_the_store.is_some_and(|it| matches!(**it, object_store::Error::NotFound { .. }))
}

pub(crate) fn halt(role: Role, db_path: &Path, evidence: impl Display) -> Halt {
    Halt::new(
        format!("the {role}'s state is damaged: {evidence}"),
        format!("restore that object under `{db_path}` in the state's bucket"),
    )
}

/// Ends one term if its state turns out to be damaged.
pub(crate) struct Guard {
    pub role: Role,
    pub store: Arc<dyn ObjectStore>,
    pub db_path: Path,
    pub db: Arc<Db>,
    pub term: Term,
    pub unacknowledged: Arc<Unacknowledged>,
}

impl Guard {
    /// Repeats `read` until it succeeds or the term is over.
    pub async fn read<T, F>(&self, read: impl Fn() -> F) -> Result<T, Ended>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let persist = async {
            let mut failures = 0;
            loop {
                let error = match read().await {
                    Err(error) if error.kind() == ErrorKind::Data => error,
                    outcome => {
                        self.unacknowledged.settled().await;
                        return outcome;
                    }
                };
                tracing::warn!(%error, "cannot read the state; trying again");
                failures = if is_not_found(&error) { 0 } else { failures + 1 };
                if failures == TRIES_BEFORE_DAMAGED {
                    // If this process is deposed, a successor may have deleted what it looks for.
                    self.db.refresh_manifest().await?;
                    self.term.end(Ended::Halted(halt(self.role, &self.db_path, &error)));
                    return Err(error);
                }
                sleep(DAMAGE_PAUSE).await;
            }
        };
        self.term.during(persist).await
    }

    /// Ends the term over a record that passed its checksum, but is not what its role wrote there.
    pub fn undecodable(&self, evidence: impl Display) -> Ended {
        let ended = Ended::Halted(Halt::new(
            format!("the {}'s state is damaged: {evidence}", self.role),
            "run the release that wrote it, or restore the state's bucket",
        ));
        self.term.end(ended.clone());
        ended
    }

    /// Looks for the damage that no read would report, until the term is over.
    pub async fn patrol(self: Arc<Self>, admin: Admin) {
        tokio::select! {
            _ = self.term.over() => {}
            () = self.watch_tables() => {}
            () = self.watch_compactions(admin) => {}
        }
    }

    async fn watch_tables(&self) {
        while self.read(|| self.check_tables()).await.is_ok() {
            sleep(PATROL_EVERY).await;
        }
    }

    /// Whether each table of the manifest is listed, and reaches as far as its index.
    async fn check_tables(&self) -> Result<(), Error> {
        let (manifest, folder) = (self.db.manifest(), self.db_path.clone().join("compacted"));
        let Ok(sizes) = objects::table_sizes(&*self.store, &folder).await else { return Ok(()) };
        for table in manifest.all_sst_views().map(|view| &view.sst) {
            let path = folder.clone().join(format!("{}.sst", table.id.value()));
            match sizes.get(&path) {
                None => return Err(Error::data(format!("{path} is missing"))),
                Some(size) if *size < table.info.index_offset + table.info.index_len => {
                    return Err(Error::data(format!("{path} is cut short")));
                }
                Some(_) => {}
            }
        }
        Ok(())
    }

    /// A compaction's errors reach only the log. So if one is stuck, reads all that it could read.
    async fn watch_compactions(&self, admin: Admin) {
        let mut before = BTreeSet::new();
        loop {
            sleep(PATROL_EVERY).await;
            let stored = admin.read_compactions(None).await.ok().flatten();
            let active =
                stored.iter().flat_map(|it| it.recent_compactions()).filter(|it| it.active());
            let now: BTreeSet<_> = active.map(|it| (it.id(), it.output_ssts().len())).collect();
            if !now.is_disjoint(&before) && self.read(|| read::everything(&self.db)).await.is_err()
            {
                return;
            }
            before = now;
        }
    }
}
