//! The operator who backs the state up and restores it, as the manual says to.
//!
//! The calls in between leave the record, so every check holds the cluster to a history without
//! them. Only files that were collected meanwhile may be gone, and those count as damage.

use object_store::ObjectStoreExt;
use rand_chacha::ChaCha8Rng;
use rebundle_model::RunId;
use rebundle_model::api::nodes::Role;

use super::Clients;
use crate::backup::Backup;
use crate::function::Function;
use crate::record::{Request, Work};

impl Clients<'_> {
    /// Does much the same before and after the restore, so that run IDs, table versions and upload
    /// keys are all given out again. No other client may be at work.
    pub fn go_back_to_a_backup(&self, rng: &mut ChaCha8Rng) {
        let cluster = self.recorder.cluster;
        let store = rebundle_s3::connect(&cluster.client().connection().store).unwrap();
        let tables = ["grown", "rewritten"].map(|name| self.recorder.fresh_name(name));
        let [grown, rewritten] = &tables;
        let run = self.fresh_id();
        self.insist(Work::Function(Function { bundles: 0..1, ..self.function(rng, grown) }));
        self.insist(Work::Function(self.function(rng, rewritten)));
        self.import_churn("abc".into());
        let keys = self.keys_of(rewritten);

        let backup = Backup::take(cluster);
        self.recorder.forget(|| {
            self.grow_and_rewrite(rng, &run, &tables);
            self.import_churn("ddd".into());
            self.recorder.send(Request::Gc);
        });
        backup.restore(cluster);

        for key in keys {
            if cluster.block_on(store.head(&key.as_str().into())).is_err() {
                self.note_damage(rewritten, &key);
            }
        }
        self.recorder.send(Request::Runs);
        tables.iter().for_each(|table| self.repair(rng, table));
        for letters in ["abc", "ddd"] {
            self.import_churn(letters.into());
            self.recorder.send(Request::ExportChurn);
        }
        self.grow_and_rewrite(rng, &run, &tables);
        for table in tables {
            self.recorder.until_known(&Request::Drop(table));
        }
    }

    /// Adds bundles to one table in `run`, and rewrites the other from them.
    fn grow_and_rewrite(&self, rng: &mut ChaCha8Rng, run: &RunId, tables: &[String; 2]) {
        let ([grown, rewritten], bundles) = (tables, 1..self.source.bundles);
        let growth = Function { bundles: bundles.clone(), ..self.function(rng, grown) };
        self.insist_as(run, Work::Function(growth));
        let (from, reads_run) = (grown.clone(), Some(run.clone()));
        let rewrite = Function { from, reads_run, bundles, ..self.function(rng, rewritten) };
        self.insist(Work::Function(rewrite));
        tables.iter().for_each(|table| self.read_every_way(rng, table));
        self.recorder.travel(self.recorder.cluster.active(Role::Catalog), grown, run);
    }
}
