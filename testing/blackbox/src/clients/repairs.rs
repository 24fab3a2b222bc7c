//! The client that damages its own tables in the store, and repairs them as `verify` says to.

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use rebundle_client::Error;
use rebundle_model::api::runs::RunStatus;
use rebundle_model::{RunId, layout};
use rebundle_testkit::eventually;

use super::{Clients, MENDED};
use crate::function::Function;
use crate::record::{Request, Work};
use crate::source::STEADY;

const FILES_TO_DAMAGE: usize = 3;
const JUNK: &str = "not what was written";

/// A table that no other client knows, and its first run.
pub struct Patient {
    table: String,
    first: RunId,
}

impl Clients<'_> {
    pub(super) fn mender(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(2000..10_000)) {
            let patient = self.fill_for_mending(rng);
            self.mend(rng, &patient);
        }
    }

    /// After the rollback, a bundle's job is not the one that made its files.
    pub fn fill_for_mending(&self, rng: &mut ChaCha8Rng) -> Patient {
        let table = self.recorder.fresh_name(MENDED);
        let [first, second] = [(); 2].map(|()| {
            self.insist(Work::Function(Function {
                from: STEADY.into(),
                ..self.function(rng, &table)
            }))
        });
        if rng.random_bool(0.5) {
            self.insist(Work::Rollback(second));
        }
        Patient { table, first }
    }

    /// Damages and repairs a table twice. In between, half of it gains a column.
    pub fn mend(&self, rng: &mut ChaCha8Rng, Patient { table, first }: &Patient) {
        self.damage(rng, table);
        self.repair(rng, table);
        let wide = Function::random(rng, self.source, table, false);
        let bundles = 0..self.source.bundles / 2;
        self.insist(Work::Function(Function {
            from: STEADY.into(),
            bundles,
            widens: true,
            ..wide
        }));
        // It would erase the new column. The table is never dropped, or a late copy could pass.
        self.insist(Work::Invalid(format!("redo {first}")));
        self.damage(rng, table);
        self.repair(rng, table);
    }

    fn damage(&self, rng: &mut ChaCha8Rng, table: &str) {
        let cluster = self.recorder.cluster;
        let store = rebundle_s3::connect(&cluster.client().connection().store).unwrap();
        for key in self.keys_of(table).sample(rng, FILES_TO_DAMAGE) {
            let (path, deletes) = (Path::from(key.as_str()), rng.random_bool(0.5));
            let harm = async || match deletes {
                true => store.delete(&path).await,
                false => store.put(&path, JUNK.into()).await.map(drop),
            };
            self.persist(|| cluster.block_on(harm()).ok());
            self.note_damage(table, key);
        }
        for read in [Request::Export, Request::Query] {
            self.recorder.send(read(table.into()));
        }
    }

    pub(super) fn note_damage(&self, table: &str, key: &str) {
        let job = layout::job_of(key).expect("a job staged it");
        self.recorder.confess(Request::Damage { table: table.into(), job });
    }

    /// Changes a sealed job's files while its commit is held off, so that it needs a successor.
    /// Nobody else may be setting the catalog's faults.
    pub fn spoil_a_job(&self, rng: &mut ChaCha8Rng) {
        let cluster = self.recorder.cluster;
        let store = rebundle_s3::connect(&cluster.client().connection().store).unwrap();
        let (table, run) = (self.recorder.fresh_name(MENDED), self.fresh_id());
        let work = Work::Function(self.function(rng, &table));
        cluster.ok("faults --drop-request 1");
        self.offer(&run, &work);
        self.until_sealed(&run);
        let keys = store.list(Some(&layout::TABLES.into())).map_ok(|object| object.location);
        let keys: Vec<Path> = cluster.block_on(keys.try_collect()).unwrap();
        let job_of = |key: &Path| layout::job_of(key.as_ref());
        let job = keys.iter().filter_map(job_of).find(|job| job.run == run).expect("it has rows");
        for key in keys.iter().filter(|key| job_of(key).as_ref() == Some(&job)) {
            cluster.block_on(store.put(key, JUNK.into())).unwrap();
        }
        self.recorder.confess(Request::Spoil(job.clone()));
        cluster.ok("faults --clear");
        self.follow(&run, work);
        self.recorder.send(Request::Job(job));
        self.read_every_way(rng, &table);
    }

    pub(super) fn until_sealed(&self, run: &RunId) {
        eventually("every job is sealed", || {
            let call = self.recorder.send(Request::Status(run.clone()));
            let is_sealed = |it: &RunStatus| it.counts.pending + it.counts.running == 0;
            call.statuses().iter().any(is_sealed).then_some(()).ok_or(call.said)
        });
    }

    /// Runs each command that `verify` prints, and reads the table.
    pub(super) fn repair(&self, rng: &mut ChaCha8Rng, table: &str) {
        // It says so if it lost the cluster after finding the damage.
        let verdict = self.persist(|| {
            let said = self.recorder.until_known(&Request::Verify(table.into())).said;
            Some(said).filter(|said| !said.contains("verify it again"))
        });
        for line in verdict.unwrap_or_default().lines() {
            if let Some(command) = line.trim().strip_prefix("rebundle redo ")
                && let Some((earlier, options)) = command.split_once(' ')
            {
                self.insist(Work::Redo {
                    earlier: earlier.parse().unwrap(),
                    options: options.into(),
                });
            }
        }
        self.read_every_way(rng, table);
    }

    /// Those of a table's current files. If it is missing, its reads will show that.
    pub(super) fn keys_of(&self, table: &str) -> Vec<String> {
        let (cluster, name) = (self.recorder.cluster, table.parse().unwrap());
        let listed = self.persist(|| match cluster.block_on(cluster.client().table_files(&name)) {
            Err(Error::Unreachable { .. } | Error::Unknown { .. }) => None,
            answer => Some(answer.ok()),
        });
        let bucket = &cluster.client().connection().store.bucket;
        let files =
            listed.flatten().into_iter().flat_map(|listed| listed.content.source_files(bucket));
        files.map(|file| file.key).collect()
    }
}
