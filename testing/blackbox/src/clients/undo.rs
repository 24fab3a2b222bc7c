//! Clients that nearly lose a table's rows, and that repeat runs or take them back.
//! Each episode has its own table.

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use rebundle_model::JobId;
use rebundle_model::api::nodes::Role;

use super::{Clients, SAME};
use crate::function::{Function, Shape};
use crate::record::{DONE, Request, Work};

impl Clients<'_> {
    pub(super) fn shrinker(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..2000)) {
            self.shrink_a_table(rng);
        }
    }

    /// Fills a table, and reruns it without `--allow-shrink`: first for a row a bundle, which is
    /// always too few, and then for any number.
    pub(super) fn shrink_a_table(&self, rng: &mut ChaCha8Rng) {
        let table = self.recorder.fresh_name("shrunk");
        let bundles = 0..self.source.bundles;
        let whole = Function { bundles, empties: None, weight: 0, ..self.function(rng, &table) };
        let filler = self.insist(Work::Function(Function { shape: Shape::SqlRows, ..whole }));
        let any = [Shape::SqlBlockSums, Shape::SqlBlockSums, Shape::SqlRows].choose(rng).unwrap();
        for shape in [Shape::SqlBundleSum, *any] {
            let function = self.function(rng, &table);
            let work = Work::Function(Function { shape, guards: Some(filler.clone()), ..function });
            let run = self.fresh_id();
            if self.enqueue(&run, &work) != Some(DONE) {
                return;
            }
            self.recorder.pause(rng.random_range(0..1000));
            self.recorder.send(Request::Status(run.clone()));
            if shape != Shape::SqlBundleSum && rng.random_bool(0.5) {
                self.recorder.until_known(&Request::Cancel(run.clone()));
                self.recorder.send(Request::Export(table.clone()));
                self.recorder.until_known(&Request::Resume(run.clone()));
            }
            self.recorder.until_known(&Request::Wait(run));
            self.recorder.send(Request::Export(table.clone()));
        }
        self.recorder.until_known(&Request::Drop(table));
    }

    pub(super) fn repeater(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..2000)) {
            self.repeat_a_run(rng);
        }
    }

    /// Makes the same rows again, so that the first run's files are kept, and then undoes that run.
    /// Only Python can, since the rows of SQL hold the time of their submit.
    pub(super) fn repeat_a_run(&self, rng: &mut ChaCha8Rng) {
        if self.oracle.is_none() {
            return;
        }
        let table = self.recorder.fresh_name(SAME);
        let function =
            Function { shape: Shape::PythonRows, weight: 0, ..self.function(rng, &table) };
        let first = self.insist(Work::Function(function.clone()));
        self.insist(Work::Function(Function { repeats: Some(first.clone()), ..function }));
        self.recorder.send(Request::Export(table.clone()));
        self.insist(Work::Rollback(first));
        self.read_every_way(rng, &table);
    }

    /// Makes a table's rows again while an older run, whose commits were held off, replaces them. So
    /// each job means to keep files that hold other rows by then. Nobody else may be setting faults.
    pub fn lose_a_race(&self, rng: &mut ChaCha8Rng) {
        if self.oracle.is_none() {
            return;
        }
        let (cluster, table) = (self.recorder.cluster, self.recorder.fresh_name(SAME));
        let function =
            Function { shape: Shape::PythonRows, weight: 0, ..self.function(rng, &table) };
        let first = self.insist(Work::Function(function.clone()));
        let (rival, repeat) = (self.fresh_id(), self.fresh_id());
        let others = Work::Function(Function { factor: function.factor + 1, ..function.clone() });
        let same = Work::Function(Function { repeats: Some(first), ..function });
        cluster.ok("faults --drop-request 1");
        self.offer(&rival, &others);
        self.until_sealed(&rival);
        cluster.of(Role::Worker).for_each(|worker| worker.pause());
        self.offer(&repeat, &same);
        cluster.ok("faults --clear");
        self.follow(&rival, others);
        cluster.of(Role::Worker).for_each(|worker| worker.wake());
        self.follow(&repeat, same);
        let status = self.recorder.send(Request::Status(repeat));
        for bundle in status.statuses().iter().flat_map(|it| it.bundles.iter().flatten()) {
            self.recorder.send(Request::Job(JobId { generation: 0, ..bundle.job.clone() }));
        }
        self.recorder.send(Request::Export(table.clone()));
        self.read_every_way(rng, &table);
    }

    pub(super) fn undoer(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..2000)) {
            self.undo_runs(rng);
        }
    }

    /// Writes three runs over one another. Then, in any order, rolls two back and restores the
    /// table to one. It may reverse each of those steps, and reverse that again.
    pub(super) fn undo_runs(&self, rng: &mut ChaCha8Rng) {
        let table = self.recorder.fresh_name("undone");
        let mut write = || {
            let function = Function::random(rng, self.source, &table, false);
            let work = Work::Function(Function { weight: 0, ..function });
            (self.insist(work.clone()), work)
        };
        let written = [write(), write(), write()];
        let mut runs = written.clone().map(|(run, _)| run);
        let restore =
            Work::Restore { table: table.clone(), to: runs[rng.random_range(0..2)].clone() };
        runs.shuffle(rng);
        let mut steps =
            vec![restore, Work::Rollback(runs[0].clone()), Work::Rollback(runs[1].clone())];
        steps.shuffle(rng);
        for mut work in steps {
            loop {
                let run = self.fresh_id();
                if self.enqueue(&run, &work) != Some(DONE) {
                    break;
                }
                self.recorder.until_known(&Request::Wait(run.clone()));
                for read in [Request::Table, Request::Export] {
                    self.recorder.send(read(table.clone()));
                }
                let (repeated, its_work) = written.choose(rng).unwrap().clone();
                self.recorder.send(Request::Submit { run: repeated, work: its_work, follow: true });
                if !rng.random_bool(0.25) {
                    break;
                }
                work = Work::Rollback(run);
            }
        }
        self.recorder.until_known(&Request::Drop(table));
    }
}
