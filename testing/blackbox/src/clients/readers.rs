//! Clients that change no table.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use rebundle_model::api::nodes::Role;
use rebundle_model::{BundleId, JobId};

use super::{AGAIN, Clients, SHARED, STAGING, TABLES};
use crate::record::Request;

impl Clients<'_> {
    pub(super) fn watcher(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..300)) {
            let Some((run, _)) = self.recent(rng) else { continue };
            self.recorder.send(Request::Status(run.clone()));
            let bundle = BundleId(rng.random_range(0..self.source.bundles));
            self.recorder.send(match rng.random_range(0..10) {
                0 => Request::Runs,
                _ => Request::Job(JobId { run, bundle, generation: 0 }),
            });
        }
    }

    pub(super) fn reader(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..300)) {
            let read = [Request::Export, Request::Export, Request::Table].choose(rng).unwrap();
            self.recorder.send(read(TABLES.choose(rng).unwrap().to_string()));
        }
    }

    pub(super) fn iceberg_reader(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..500)) {
            let catalog = self.recorder.cluster.of(Role::Catalog).choose(rng).unwrap();
            self.recorder.read_iceberg(catalog, TABLES.choose(rng).unwrap());
        }
    }

    /// Reads names that pass from table to table.
    pub(super) fn namesake_reader(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..500)) {
            let name = *[AGAIN, STAGING].choose(rng).unwrap();
            let catalog = self.recorder.cluster.of(Role::Catalog).choose(rng).unwrap();
            self.recorder.read_iceberg(catalog, name);
            self.recorder.send([Request::Export, Request::Table].choose(rng).unwrap()(name.into()));
        }
    }

    /// For a table that no other client changes.
    pub(super) fn read_every_way(&self, rng: &mut ChaCha8Rng, table: &str) {
        let catalog = self.recorder.cluster.of(Role::Catalog).choose(rng).unwrap();
        self.recorder.read_iceberg(catalog, table);
        self.recorder.read_by_hint(table);
        for read in [Request::Table, Request::Export, Request::Query, Request::Verify] {
            self.recorder.send(read(table.into()));
        }
    }

    /// Reads the shared tables as past runs left them, and without the catalog.
    pub(super) fn historian(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..500)) {
            let Some((run, _)) = self.recent(rng) else { continue };
            let call = self.recorder.send(Request::Status(run.clone()));
            let table = call.statuses().first().map(|status| status.table.name());
            let Some(table) = table.filter(|table| SHARED.contains(table)) else { continue };
            let catalog = self.recorder.cluster.of(Role::Catalog).choose(rng).unwrap();
            self.recorder.travel(catalog, table, &run);
            self.recorder.read_by_hint(table);
        }
    }

    pub(super) fn collector(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..3000)) {
            self.recorder.send(Request::Gc);
        }
    }
}
