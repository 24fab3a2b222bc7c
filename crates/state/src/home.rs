//! Where a role's state lives, how SlateDB is set up there, and how a standby takes it over.

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStore;
use object_store::path::Path;
use rebundle_model::api::nodes::Role;
use rebundle_model::state::StateVersion;
use rebundle_model::{Epoch, FORMAT_VERSION};
use rebundle_settings::Halt;
use slatedb::admin::Admin;
use slatedb::config::{
    CompactionWorkerOptions, CompactorOptions, CompressionCodec, GarbageCollectorDirectoryOptions,
    GarbageCollectorOptions,
};
use slatedb::{Db, DbBuilder, ErrorKind};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use uuid::Uuid;

use crate::audit::Audit;
use crate::checks::{Bucket, newer_format};
use crate::checksum::Corrupt;
use crate::clock::Clock;
use crate::damage::{self, DAMAGE_PAUSE, Guard, TRIES_BEFORE_DAMAGED};
use crate::lease::{LeaderLease, Renewal, Sighting};
use crate::log::Log;
use crate::objects::Objects;
use crate::read::Reader;
use crate::reader::StateReader;
use crate::stamp::Stamp;
use crate::unacknowledged::{self, Unacknowledged};
use crate::writer::{self, Progress, Writer};
use crate::{Ended, State, Term, VERSION_KEY, cache};

const MEMTABLE_BYTES: usize = 16 << 20;
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_secs(5);

/// Why one try at a takeover came to nothing.
enum Setback {
    Ended(Ended),
    Unreadable(slatedb::Error),
}

impl From<slatedb::Error> for Setback {
    fn from(error: slatedb::Error) -> Self {
        let corrupt = Corrupt::behind(&error).map(|it| slatedb::Error::data(it.to_string()));
        Self::Unreadable(corrupt.unwrap_or(error))
    }
}

/// One role's place on the state store.
pub struct Home {
    store: Arc<dyn ObjectStore>,
    role: Role,
    folder: Path,
}

impl Home {
    pub fn new(store: Arc<dyn ObjectStore>, cluster: Uuid, role: Role) -> Self {
        Self { store, role, folder: format!("state/{cluster}/{role}").into() }
    }

    /// Writes an empty state. Only `init` does, so a missing state is never taken for a new one.
    pub async fn create(&self) -> object_store::Result<()> {
        let create = async {
            let unacknowledged = Arc::default();
            let db = self.builder(&unacknowledged).build().await?;
            db.put(VERSION_KEY, Stamp::of(StateVersion(0))).await?;
            db.flush().await?;
            unacknowledged.settle(&db).await?;
            db.close().await
        };
        create.await.map_err(|error| object_store::Error::Generic {
            store: "state",
            source: error.into(),
        })?;
        self.lease().create().await
    }

    pub fn reader(&self) -> StateReader {
        StateReader::new(self.store.clone(), self.role, self.db_path())
    }

    /// Waits as a standby, and returns as the only writer. Others can reach this process at `url`.
    pub async fn take_over(&self, url: &str) -> Result<State, Halt> {
        let mut lease = self.lease();
        let mut damaged = 0;
        loop {
            let vacancy = lease.wait_for_vacancy(url).await?;
            let why = match self.fill(&mut lease, vacancy, url).await {
                Ok(state) => return Ok(state),
                Err(Setback::Ended(Ended::Halted(halt))) => return Err(halt),
                Err(Setback::Ended(Ended::Deposed(why))) => why,
                // A passing 404 or a lost race is reported as bad data too, so once proves nothing.
                Err(Setback::Unreadable(error)) if error.kind() == ErrorKind::Data => {
                    damaged += 1;
                    if damaged == TRIES_BEFORE_DAMAGED {
                        return Err(damage::halt(self.role, &self.db_path(), error));
                    }
                    tokio::time::sleep(DAMAGE_PAUSE).await;
                    error.to_string()
                }
                Err(Setback::Unreadable(error)) => error.to_string(),
            };
            tracing::warn!(why, "the takeover failed; standing by");
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    async fn fill(
        &self,
        lease: &mut LeaderLease,
        vacancy: Sighting,
        url: &str,
    ) -> Result<State, Setback> {
        // Read before the claim: a process that pauses after it must not fence a later winner.
        let epoch = self.writer_epoch().await?;
        let term = Term::new();
        let Some(held) = lease.claim(vacancy, term.id, url).await else {
            return Err(Setback::Ended(Ended::Deposed("it did not get the lease".into())));
        };
        // A takeover that is abandoned at any point must stop renewing.
        let unacknowledged = Arc::<Unacknowledged>::default();
        let keeper =
            AbortOnDropHandle::new(tokio::spawn(held.keep(term.clone(), unacknowledged.clone())));
        let excludes = Bucket::of_state(&*self.store).still_excludes().await;
        excludes.map_err(|halt| Setback::Ended(Ended::Halted(halt)))?;
        let state = self.open(epoch, &term, unacknowledged, lease.renewal.clone()).await?;
        keeper.detach();
        Ok(state)
    }

    async fn writer_epoch(&self) -> Result<u64, Setback> {
        match self.admin().read_manifest(None).await? {
            Some(manifest) => Ok(manifest.writer_epoch()),
            None => Err(Setback::Ended(Ended::Halted(missing(self.role)))),
        }
    }

    async fn open(
        &self,
        last_epoch: u64,
        term: &Term,
        unacknowledged: Arc<Unacknowledged>,
        renewal: Renewal,
    ) -> Result<State, Setback> {
        // Compaction starts as the state opens, so the clock must be set for it by then.
        let (clock, admin) = (Arc::new(Clock::default()), self.admin());
        let log = Log { store: self.store.clone(), db_path: self.db_path() };
        tokio::try_join!(clock.pass_files(&admin), log.check_and_mend(&admin))?;
        let db = self.builder(&unacknowledged).with_system_clock(clock.clone());
        let db = Arc::new(db.with_expected_epoch(last_epoch).build().await?);
        let last_write = async {
            // Only now is the old writer fenced, and its last stamps known.
            clock.pass_files(&admin).await?;
            let last = db.get_key_value(VERSION_KEY).await?;
            let last = last.inspect(|last| clock.pass(last.create_ts));
            let halt = |halt| Err(Setback::Ended(Ended::Halted(halt)));
            let (format, version) = match last.and_then(|it| serde_json::from_slice(&it.value).ok())
            {
                Some(Stamp::Format1(version)) => (1, version),
                Some(Stamp::Later { format, version }) => (format, version),
                None => return halt(missing(self.role)),
            };
            if format > FORMAT_VERSION {
                return halt(newer_format(&format!("the {}'s state", self.role), format));
            }
            // The last writer may have been killed in the middle of a write to its log.
            unacknowledged::leave_the_log(&db).await?;
            unacknowledged.settle(&db).await?;
            Ok(version)
        };
        let inherited = tokio::select! {
            ended = term.over() => Err(Setback::Ended(ended)),
            version = last_write => version,
        };
        let inherited = match inherited {
            Ok(found) => found,
            Err(setback) => {
                writer::close(&db).await;
                return Err(setback);
            }
        };

        let (queue, batches) = mpsc::unbounded_channel();
        let progress = Arc::new(Progress::new(inherited));
        let audit = Audit::begin(self.store.clone(), self.db_path(), db.clone()).await;
        tokio::spawn(audit.keep(self.role, term.clone(), progress.version.subscribe(), inherited));
        let writer = Writer {
            db: db.clone(),
            term: term.clone(),
            progress: progress.clone(),
            unacknowledged: unacknowledged.clone(),
            log,
            renewal,
        };
        tokio::spawn(writer.run(batches));
        let guard = Arc::new(Guard {
            role: self.role,
            store: self.store.clone(),
            db_path: self.db_path(),
            db: db.clone(),
            term: term.clone(),
            unacknowledged,
        });
        tokio::spawn(guard.clone().patrol(admin));
        tokio::spawn(cache::evict_replaced_tables(db.clone(), term.clone()));
        let epoch = Epoch(db.manifest().writer_epoch());
        Ok(State {
            db,
            epoch,
            restores: 0,
            term: term.clone(),
            reader: Reader::new(guard),
            inherited,
            queue,
            progress,
        })
    }

    fn admin(&self) -> Admin {
        Admin::builder(self.db_path(), Objects::new(self.store.clone(), Arc::default())).build()
    }

    fn lease(&self) -> LeaderLease {
        LeaderLease::new(self.store.clone(), self.folder.clone(), self.role)
    }

    fn db_path(&self) -> Path {
        self.folder.clone().join("db")
    }

    fn builder(&self, unacknowledged: &Arc<Unacknowledged>) -> DbBuilder<Path> {
        let objects = Objects::new(self.store.clone(), unacknowledged.clone());
        let builder = Db::builder(self.db_path(), objects).with_settings(settings());
        cache::add_to(builder, self.role)
    }
}

/// Where `role` has its database, in the cluster of the one at `other`.
pub(crate) fn db_beside(other: &Path, role: Role) -> Path {
    Path::from_iter(other.parts().take(2)).join(role.to_string()).join("db")
}

pub(crate) fn missing(role: Role) -> Halt {
    Halt::new(
        format!("the {role}'s state is missing from the store"),
        "check `state_store`, and that the store has its disk. Starting afresh would forget what \
         was committed, so only `rebundle init` on an empty bucket does that",
    )
}

fn settings() -> slatedb::Settings {
    let collect = Some(GarbageCollectorDirectoryOptions {
        interval: Some(Duration::from_mins(2)),
        ..GarbageCollectorDirectoryOptions::default()
    });
    slatedb::Settings {
        // The writer flushes each group itself.
        flush_interval: None,
        // Records are JSON, and their neighbours have the same fields.
        compression_codec: Some(CompressionCodec::Zstd),
        manifest_poll_interval: POLL_INTERVAL,
        l0_sst_size_bytes: MEMTABLE_BYTES,
        max_unflushed_bytes: 8 * MEMTABLE_BYTES,
        // Room for the small tables that frequent flushes make between two polls.
        l0_max_ssts: 64,
        l0_max_ssts_per_key: 64,
        compactor_options: Some(CompactorOptions {
            poll_interval: POLL_INTERVAL,
            commit_compacted_interval: POLL_INTERVAL,
            worker: Some(CompactionWorkerOptions {
                max_sst_size: 2 * MEMTABLE_BYTES,
                max_subcompactions: 1,
                // For each of up to 32 tables that are being merged at once.
                bytes_to_fetch: 1 << 20,
                max_fetch_tasks: 2,
                ..CompactionWorkerOptions::default()
            }),
            ..CompactorOptions::default()
        }),
        garbage_collector_options: Some(GarbageCollectorOptions {
            // A fence is all that stops a paused writer. Deleting one loses acknowledged writes.
            wal_fence_options: None,
            wal_options: collect,
            manifest_options: collect,
            compacted_options: collect,
            compactions_options: collect,
            detach_options: None,
            ..GarbageCollectorOptions::default()
        }),
        ..slatedb::Settings::default()
    }
}
