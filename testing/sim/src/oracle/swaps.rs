//! Follows the catalog's durable writes, and checks that each is one that the protocol allows.
//!
//! The oracle works out by itself what each bundle must hold after the outcomes in a write. The
//! partitions in the same write must say the same, which also shows that a swap is atomic.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_catalog_core::records::{self, Content, Held, Job, Progress, Table, TableKind};
use rebundle_catalog_core::{read, thresholds};
use rebundle_model::catalog_link::OpenKind;
use rebundle_model::job::{MAX_GENERATIONS, Manifest, Outcome};
use rebundle_model::state::Change;
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleId, JobId, RunId, TableId};
use serde::de::DeserializeOwned;

use super::{Oracle, Promise, Run, Swap, Verdict, ensure, of_run};
use crate::coverage::Seen;
use crate::env::bucket::{BUCKET, Bucket};
use crate::env::state::Records;
use crate::function::{Behaviour, Shape};
use crate::scenario::name;

/// The parts of one write that the promises are about.
#[derive(Default)]
struct Write {
    runs: Vec<(RunId, records::Run)>,
    closed: Vec<RunId>,
    tables: Vec<Table>,
    jobs: Vec<(JobId, Job)>,
    partitions: BTreeMap<(TableId, BundleId), Held>,
    /// The partitions that its pages had before, and so must still have.
    due: BTreeSet<(TableId, BundleId)>,
}

fn decode<T: DeserializeOwned>(value: &[u8]) -> T {
    serde_json::from_slice(value).expect("the catalog's records are JSON")
}

fn table_id(text: &str) -> TableId {
    TableId(text.parse().expect("it is a table's identity"))
}

/// The start and end of those that a record is about, by its key.
fn bundles_of(kind: &str, place: &str) -> [BundleId; 2] {
    let width = if kind.starts_with("paged-") { thresholds::page_size() } else { 1 };
    let place: u64 = place.parse().expect("it is a number");
    [place, place + 1].map(|it| BundleId(it * width))
}

impl Oracle {
    pub fn catalog_wrote(&mut self, changes: &[Change], all: &Records, bucket: &Bucket) -> Verdict {
        let mut write = self.take_apart(changes, all)?;
        let before: BTreeMap<_, _> =
            self.tables.iter().map(|(id, table)| (*id, table.version)).collect();
        let tables = write.tables.iter().map(|table| table.id).collect_vec();
        let at_work = write.jobs.iter().map(|(id, _)| &id.run).chain(&write.closed);
        let at_work = at_work.filter_map(|id| Some(self.runs.get(id)?.opened.table));
        let written = at_work.chain(write.runs.iter().map(|(_, run)| run.opened.table)).collect();
        for table in write.tables {
            Self::check_columns_have_a_run(self.tables.get(&table.id), &table, &written)?;
            self.note_table(table, all);
        }
        let is_edit = changes.iter().any(|it| it.key.starts_with("edit/"));
        if is_edit || !write.runs.is_empty() || !write.closed.is_empty() {
            self.check_late_copies(all)?;
        }
        write.runs.sort_by_key(|(_, run)| run.submit);
        write.runs.into_iter().try_for_each(|(id, run)| self.note_open(id, run))?;
        self.note_rows_at_stake();

        // Within one write, the only order of swaps that could be right is that of their runs. A refresh's come
        // first, since it swaps only what its plan saw.
        let place = |run: &Run| (run.open.remaking().is_none(), run.opened.seq);
        write.jobs.sort_by_key(|(id, _)| self.runs.get(&id.run).map(place));
        let mut touched: BTreeSet<_> = write.partitions.keys().chain(&write.due).copied().collect();
        let settled = write.jobs.iter().filter(|(id, job)| {
            // An undo yields a bundle that a newer run has written, which settles it too.
            self.runs.get(&id.run).is_some_and(|run| run.function.is_none())
                && matches!(job.outcome, Outcome::Committed { .. } | Outcome::Superseded { .. })
        });
        let newly: BTreeSet<_> = settled.map(|(id, _)| id.run.clone()).collect();
        let newly = &newly - &self.in_force;
        self.in_force.extend(newly.iter().cloned());
        let judged = write.jobs.iter().map(|(id, _)| &id.run);
        let judged = judged.filter(|it| self.stakes.contains_key(*it)).cloned().collect();
        // An undo that failed may have been decided before any other job of this write.
        let mut explained = BTreeSet::new();
        for (id, job) in &write.jobs {
            for (failed, its) in write.jobs.iter().filter(|(it, its)| {
                it.bundle == id.bundle
                    && its.manifest == Manifest::Restore
                    && matches!(its.outcome, Outcome::Failed { .. } | Outcome::Conflicted { .. })
            }) {
                let verdict = self.check_refusal_in_any_view(failed, its, &newly);
                explained.extend(verdict.ok().map(|()| failed));
            }
            self.note_outcome(id, job)?;
            self.check_order_of_sending(id, &job.outcome)?;
            if let Outcome::Committed { rows } = job.outcome {
                self.note_kept(id, &job.manifest)?;
                self.note_rows_replaced(id, rows)?;
                let table = self.runs[&id.run].opened.table;
                let stored = write.partitions.get(&(table, id.bundle)).filter(|it| it.job == *id);
                let fits = |oracle: &mut Self| {
                    let due = oracle.due(table, id.bundle);
                    oracle.can_be_had(table, id.bundle)
                        && due.iter().flat_map(|it| oracle.files(it)).eq(&job.restored)
                        && stored.is_none_or(|it| {
                            it.content.as_ref().map(Content::made_by) == due.as_ref()
                        })
                };
                let mut views = self.views(&id.run, &newly);
                let is_undo = job.manifest == Manifest::Restore;
                let fit = views.iter().position(|it| !is_undo || self.in_view(it.clone(), fits));
                let view = views.swap_remove(fit.unwrap_or(0));
                touched.insert(self.in_view(view, |it| it.note_swap(id, rows, &before, bucket))?);
                self.note_peak_stakes(&judged);
            }
        }
        self.note_rows_at_stake();
        for (id, job) in write.jobs.iter().filter(|(id, _)| !explained.contains(id)) {
            self.check_refusal_in_any_view(id, job, &newly)?;
        }
        for (table, bundle) in touched {
            let stored = write.partitions.get(&(table, bundle));
            let stored = stored.map(|held| {
                (&held.job, held.content.as_ref().map(|it| (it.made_by(), &it.staged_by)))
            });
            let due = (self.holder(table, bundle))
                .map(|swap| (&swap.by, swap.content.as_ref().map(|it| (it, self.stager(it)))));
            ensure!(stored == due, Promise::P3, "bundle {bundle} has {stored:?}, not {due:?}");
        }
        write.closed.iter().try_for_each(|run| self.note_close(run))?;
        // It reads the whole table, which is too slow for a crowd's.
        let tables = tables.into_iter().filter(|it| self.tables[it].totals.bundles <= 40);
        tables.collect_vec().into_iter().try_for_each(|table| self.check_marks(table, all))
    }

    fn check_refusal_in_any_view(
        &mut self,
        id: &JobId,
        job: &Job,
        newly: &BTreeSet<RunId>,
    ) -> Verdict {
        let views = self.views(&id.run, newly).into_iter();
        let verdicts = views.map(|view| self.in_view(view, |it| it.check_refusal(id, job)));
        verdicts.find_or_last(Result::is_ok).expect("there is a view")
    }

    fn take_apart(&mut self, changes: &[Change], all: &Records) -> Verdict<Write> {
        let mut write = Write::default();
        let (mut partitions, mut jobs) = (BTreeSet::new(), BTreeSet::new());
        for Change { key, value } in changes {
            match (&key.split('/').collect_vec()[..], value) {
                (["run", run], Some(value)) => write.runs.push((name(run), decode(value))),
                (["progress", run], Some(value)) => {
                    write.closed.extend(decode::<Progress>(value).closed.then(|| name(run)));
                }
                (["table", _], Some(value)) => write.tables.push(decode(value)),
                (["purged", table], Some(_)) => self.note_purge(table_id(table))?,
                (["in", table, kind @ ("partition" | "paged-partitions"), place], _) => {
                    partitions.insert((table_id(table), bundles_of(kind, place)));
                }
                ([kind @ ("jobs" | "paged-jobs"), run, place], _) => {
                    jobs.insert((name::<RunId>(run), bundles_of(kind, place)));
                }
                (["run", ..], None) => ensure!(false, Promise::Rule4, "{key} is forgotten"),
                _ => {}
            }
        }
        // A page is judged whole, so a write that harms a bundle's neighbours is caught too.
        for (table, [start, end]) in partitions {
            let held = read::held(all, table, start..end).expect("its pages are whole");
            write.partitions.extend(held.into_iter().map(|it| ((table, it.job.bundle), it)));
            if !self.purged.contains(&table) {
                write.due.extend(self.swaps.range((table, start)..(table, end)).map(|it| *it.0));
            }
        }
        let mut stored = BTreeMap::new();
        for (run, [start, end]) in jobs {
            let id = |bundle, generation| JobId { run: run.clone(), bundle, generation };
            for jobs in read::jobs(all, &run, start..end).expect("its pages are whole") {
                stored.extend((0..).map(|it| id(jobs.bundle, it)).zip(jobs.generations));
            }
            for (id, old) in self.jobs.range(id(start, 0)..id(end, 0)) {
                ensure!(stored.get(id) == Some(old), Promise::Rule4, "{id} changed or is gone");
            }
        }
        write.jobs.extend(stored.into_iter().filter(|(id, _)| !self.jobs.contains_key(id)));
        Ok(write)
    }

    fn note_table(&mut self, table: Table, all: &Records) {
        if matches!(table.kind, TableKind::Imported(_)) {
            self.imports.entry((table.id, table.version)).or_insert_with(|| {
                read::listing(all, table.id, table.version, BUCKET).expect("it was just imported")
            });
        }
        if let Some(old) = self.tables.get(&table.id) {
            let is_dropped = table.retired.as_ref().is_some_and(|it| it.successor.is_none());
            self.coverage.hit_if(old.name != table.name, Seen::Published);
            self.coverage.hit_if(is_dropped && old.retired.is_none(), Seen::Dropped);
            self.coverage
                .hit_if(old.retired.is_some() && table.retired.is_none(), Seen::NameRestored);
        }
        self.tables.insert(table.id, table);
    }

    fn note_purge(&mut self, table: TableId) -> Verdict {
        ensure!(self.tables[&table].retired.is_some(), Promise::Rule8, "{table} is purged in use");
        self.coverage.hit(Seen::Purged);
        self.purged.insert(table);
        Ok(())
    }

    fn note_open(&mut self, id: RunId, record: records::Run) -> Verdict {
        ensure!(!self.runs.contains_key(&id), Promise::Rule1, "{id} was opened twice");
        let (open, seq) = (self.opens[&record.submit].clone(), record.opened.seq);
        self.check_not_withdrawn(&id, open.seq)?;
        for (other, earlier) in &self.runs {
            ensure!(earlier.opened.seq != seq, Promise::Rule1, "{id} has the number of {other}");
            ensure!(
                earlier.open.target != open.target || earlier.open.submit < open.submit,
                Promise::Rule1,
                "{id} was recorded before {other}, but opened after it"
            );
        }
        let (function, repeats) = Default::default();
        let mut run = Run { open, opened: record.opened, function, repeats, is_closed: false };
        if run.undoes().is_some() {
            run.open.bundles = record.bundles;
        }
        run.function = run.undoes().is_none().then(|| Behaviour::parse(&run.open.digest));
        run.repeats = self.repeated_by(&run);
        self.coverage.hit_if(run.redoes().is_some(), Seen::Redone);
        ensure!(
            run.function.is_none_or(|function| function.columns != Shape::NoBlockColumn),
            Promise::P5,
            "{id} was opened, though no table can hold its output"
        );
        let candidates = self.told.get(&id).map_or(&[][..], |told| &told.candidates);
        ensure!(
            candidates.iter().any(|body| run.is_of(body)),
            Promise::P5,
            "{id} was opened after its user was told that it was refused"
        );
        self.runs.insert(id, run);
        Ok(())
    }

    fn note_close(&mut self, id: &RunId) -> Verdict {
        ensure!(self.closes.contains(id), Promise::Rule7, "nobody asked to close {id}");
        let recorded = of_run(&self.jobs, id).count() as u64;
        let run = self.runs.get_mut(id).expect("a closed run was opened");
        self.coverage.hit_if(recorded < run.open.bundles.len(), Seen::Abandoned);
        let is_given_up = run.undoes().is_some() && !self.in_force.contains(id);
        self.coverage.hit_if(is_given_up, Seen::UndoGivenUp);
        run.is_closed = true;
        Ok(())
    }

    fn note_outcome(&mut self, id: &JobId, job: &Job) -> Verdict {
        let sent = self.commits.get(id);
        ensure!(sent == Some(&job.manifest), Promise::Rule4, "{id} has {job:?}, not {sent:?}");
        ensure!(!self.runs[&id.run].is_closed, Promise::Rule7, "{id} settled after its close");
        ensure!(
            id.generation < MAX_GENERATIONS,
            Promise::Rule6,
            "{id} is past the last generation"
        );
        self.jobs.insert(id.clone(), job.clone());
        Ok(())
    }

    fn note_swap(
        &mut self,
        id: &JobId,
        rows: u64,
        versions_before: &BTreeMap<TableId, TableVersion>,
        bucket: &Bucket,
    ) -> Verdict<(TableId, BundleId)> {
        let (seq, run) = (self.check_recipe(id)?, &self.runs[&id.run]);
        let table = &self.tables[&run.opened.table];
        let history = self.swaps.get(&(table.id, id.bundle)).map_or(&[][..], Vec::as_slice);
        if let Some(Swap { by, seq, .. }) = history.last() {
            ensure!(*seq <= run.opened.seq, Promise::P3, "{id} overwrote the newer {by}");
            ensure!(by.run != id.run, Promise::P4, "{id} committed again, after {by}");
        }
        ensure!(
            table.retired.is_none(),
            Promise::P3,
            "{id} changed a table that has lost its name"
        );
        self.check_swap_loses_nothing(id)?;
        let content =
            if run.function.is_some() { Some(id.clone()) } else { self.due(table.id, id.bundle) };
        let held =
            content.iter().map(|job| self.check_content(job, bucket)).sum::<Verdict<u64>>()?;
        ensure!(rows == held, Promise::P1, "{id} is said to have {rows} rows, and has {held}");

        let files = content.iter().flat_map(|job| self.files(job));
        let unchecked = files.clone().find(|file| !self.was_checked(&file.key, id));
        ensure!(unchecked.is_none(), Promise::Rule4, "{id} swapped in {unchecked:?} unchecked");
        let attempts = files.filter_map(|file| Some(file.key.rsplit_once('/')?.0)).dedup().count();
        let reads_target = run.sources().iter().any(|it| !self.is_imported(it));
        let seen = [
            (true, Seen::Committed),
            (attempts > 1, Seen::CommittedFromSeveralAttempts),
            (reads_target, Seen::CommittedFromTarget),
            (!history.is_empty(), Seen::Overwritten),
            (!history.is_empty() && rows == 0 && run.function.is_some(), Seen::Emptied),
            (run.function.is_none() && rows > 0, Seen::Restored),
            (
                run.function.is_none() && content.as_ref().is_some_and(|it| self.stager(it) != it),
                Seen::KeptFilesRestored,
            ),
            (
                run.undoes().zip(history.last()).is_some_and(|(named, last)| last.by.run != *named),
                Seen::RollbacksStacked,
            ),
            (matches!(run.open.kind, OpenKind::Restore(_)), Seen::RestoredToRun),
        ];
        let (before, version, at) = (versions_before[&table.id], table.version, table.changed_at);
        let place = (table.id, id.bundle);
        let swap = Swap { by: id.clone(), seq, content, before, version, at };
        self.swaps.entry(place).or_default().push(swap);
        seen.into_iter().for_each(|(taken, path)| self.coverage.hit_if(taken, path));
        Ok(place)
    }

    /// A job is superseded or failed only for a reason that is true.
    fn check_refusal(&mut self, id: &JobId, job: &Job) -> Verdict {
        let table = self.runs[&id.run].opened.table;
        match (&job.outcome, &job.manifest) {
            (Outcome::Committed { .. }, _) => {}
            (Outcome::Superseded { .. }, _) if self.gives_way(id) || self.cedes(id) => {}
            (Outcome::Superseded { .. }, _) => self.check_superseded(id)?,
            (Outcome::Conflicted { .. }, _)
                if self.may_be_outgrown(id)
                    || self.is_behind_a_refresh(id)
                    || self.is_behind_an_append(id) => {}
            (Outcome::Conflicted { .. }, _) => self.check_conflicted(id)?,
            (Outcome::Failed { .. }, Manifest::Files(files) | Manifest::Digested { files, .. }) => {
                ensure!(
                    self.seemed_bad(files, id),
                    Promise::Rule4,
                    "{id} failed, though its files are sound"
                )
            }
            (Outcome::Failed { .. }, Manifest::Unchanged(_)) => self.check_not_kept(id)?,
            (Outcome::Failed { .. }, Manifest::Restore) => {
                let due = self.due(table, id.bundle);
                ensure!(
                    due.is_some_and(|due| self.seemed_bad(self.files(&due), id)),
                    Promise::Rule4,
                    "{id} failed, though the files to put back are sound"
                );
                self.coverage.hit(Seen::RestoreFailed);
            }
            (Outcome::Unverified { .. }, _) if self.refusals.contains(id) => {
                self.coverage.hit(Seen::LookupRefusedForGood);
            }
            (Outcome::Failed { .. } | Outcome::Unverified { .. } | Outcome::Abandoned, _) => {
                ensure!(false, Promise::Rule4, "{id} cannot have come to {job:?}");
            }
        }
        Ok(())
    }
}
