//! Clients that change whole tables: their names, their columns, and what is derived from them.

use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use rebundle_model::RunId;
use rebundle_model::api::nodes::Role;

use super::{AGAIN, BASE, Clients, DERIVED, LIVE, STAGING, WIDE};
use crate::function::Function;
use crate::record::{DONE, INVALID, Request, Work, name_of};
use crate::source::SPARSE;

impl Clients<'_> {
    /// Fills a new table and publishes it over one that a run is still writing, until that is accepted.
    pub(super) fn publisher(&self, rng: &mut ChaCha8Rng) {
        let mut live: Option<String> = None;
        while self.recorder.pause(rng.random_range(0..2000)) {
            let Some((staging, _)) = self.make_namesake(rng, STAGING) else { continue };
            if let Some(table) = live.clone() {
                self.submit(Work::Function(Function { table, ..self.function(rng, LIVE) }), false);
                self.recorder.pause(rng.random_range(0..1500));
            }
            self.vacate(&staging, Request::Publish { table: staging.clone(), name: LIVE.into() });
            live = Some(staging);
        }
    }

    pub(super) fn recycler(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(1000..6000)) {
            self.recycle(rng);
        }
    }

    /// Drops a table and makes another of its name, which outlives the first one's files and is
    /// beyond the reach of its run.
    pub fn recycle(&self, rng: &mut ChaCha8Rng) {
        let mut last = self.namesake.lock();
        if let Some((table, _)) = &*last {
            self.vacate(table, Request::Drop(table.clone()));
        }
        let dropped = std::mem::replace(&mut *last, self.make_namesake(rng, AGAIN));
        if let Some((_, run)) = dropped {
            self.insist(Work::Invalid(format!("rollback {run}")));
        }
        self.read_every_way(rng, AGAIN);
    }

    /// A new table under a name that others have had, and the run that filled it.
    fn make_namesake(&self, rng: &mut ChaCha8Rng, name: &str) -> Option<(String, RunId)> {
        let table = self.recorder.fresh_bearer(name);
        let function = Function { table: table.clone(), ..self.function(rng, name) };
        Some((table, self.submit(Work::Function(function), true)?))
    }

    /// Only this client uses the name, so a second try can only find that it has gone.
    fn vacate(&self, table: &str, order: Request) {
        let look = Request::Table(name_of(table).into());
        self.persist(|| {
            let answer = self.recorder.until_known(&order);
            // A run that has stopped on the table to replace is in the way until it is closed.
            let named = answer.said.split("`rebundle close ").skip(1);
            for run in named.filter_map(|rest| rest.split('`').next()?.parse().ok()) {
                self.recorder.send(Request::Close(run));
            }
            let is_gone = answer.code == DONE || self.recorder.until_known(&look).code == INVALID;
            is_gone.then_some(())
        });
    }

    pub(super) fn widener(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(2000..10_000)) {
            self.widen(rng);
        }
    }

    /// Adds a column to a table that a run without it is still writing, and may then roll that back.
    pub fn widen(&self, rng: &mut ChaCha8Rng) {
        let table = self.recorder.fresh_name(WIDE);
        let narrow = Work::Function(self.function(rng, &table));
        let Some(narrow) = self.submit(narrow, false) else { return };
        let wide = Function::random(rng, self.source, &table, false);
        let wide = Function { from: SPARSE.into(), widens: true, ..wide };
        let wide = self.submit(Work::Function(wide), true);
        self.recorder.until_known(&Request::Wait(narrow));
        self.recorder.send(Request::Export(table.clone()));
        let catalog = self.recorder.cluster.of(Role::Catalog).choose(rng).unwrap();
        self.recorder.read_iceberg(catalog, &table);
        if let Some(wide) = wide.filter(|_| rng.random_bool(0.3)) {
            self.submit(Work::Rollback(wide), false);
        }
    }

    /// Reads a target as a source, and overwrites it while that run still needs the old version.
    pub(super) fn deriver(&self, rng: &mut ChaCha8Rng) {
        let bundles = 0..self.source.bundles;
        while self.recorder.pause(rng.random_range(0..1000)) {
            let base = Function { bundles: bundles.clone(), ..self.function(rng, BASE) };
            let Some(run) = self.submit(Work::Function(base), true) else { continue };
            let derived = self.function(rng, DERIVED);
            let derived = Function { from: BASE.into(), reads_run: Some(run), ..derived };
            self.submit(Work::Function(derived), false);
        }
    }
}
