//! Workers that a test adds to a cluster, and which `up` does not look after.

use std::fs;

use rebundle_model::api::nodes::Role;
use rebundle_model::connection::Connection;
use rebundle_node::init;

use crate::{Cluster, Running, Shell, Signal, eventually};

impl Cluster {
    /// It has one slot.
    pub fn add_worker(&self) -> Running {
        let identity: init::Cluster =
            serde_json::from_value(self.saved()["cluster"].take()).unwrap();
        let Connection { schedulers, catalogs, .. } = self.connection();
        let mut settings = identity.settings(Role::Worker, &schedulers, &catalogs);
        (settings.worker.slots, settings.worker.scratch) = (1, self.path("cluster/scratch/added"));
        settings.save(&self.path("added-worker.toml")).unwrap();
        self.spawn("worker --config added-worker.toml")
    }

    /// Lends a cluster of `--workers 0` one for `during`.
    #[track_caller]
    pub fn with_a_worker<T>(&self, during: impl FnOnce() -> T) -> T {
        if self.saved()["options"]["workers"] != 0 {
            return during();
        }
        let (worker, outcome) = (self.add_worker(), during());
        worker.stop(Signal::TERM);
        eventually("the worker has left", || self.nodes(Role::Worker).pop().map_or(Ok(()), Err));
        outcome
    }

    /// [`Shell::import_numbers`], also on a cluster that is to have no worker.
    #[track_caller]
    pub fn import_numbers(&self, table: &str, bundles: impl IntoIterator<Item = u64>) {
        self.with_a_worker(|| Shell::import_numbers(self, table, bundles));
    }

    /// What `up` remembers.
    fn saved(&self) -> serde_json::Value {
        serde_json::from_slice(&fs::read(self.path("cluster/up.json")).unwrap()).unwrap()
    }
}
