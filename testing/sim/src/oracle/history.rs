//! The runs behind each bundle's rows are those that stand, each once, or `table` marks the bundle.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_catalog_core::read;
use rebundle_catalog_core::records::{Table, TableKind};
use rebundle_model::catalog_link::OpenKind;
use rebundle_model::{BundleId, JobId, RunId, TableId};

use super::{Oracle, Promise, Run, Verdict, ensure, of_run};
use crate::coverage::Seen;
use crate::env::state::Records;

impl Oracle {
    pub(super) fn covers(&self, undo: &RunId, id: &RunId) -> bool {
        let (undo, run) = (&self.runs[undo], &self.runs[id].opened);
        match &undo.open.kind {
            OpenKind::Function { .. } | OpenKind::Repair { .. } | OpenKind::Diff(_) => false,
            OpenKind::Rollback(subject) => subject == id,
            OpenKind::Restore(to) => {
                undo.opened.table == run.table
                    && self.runs[to].opened.seq < run.seq
                    && run.seq < undo.opened.seq
            }
        }
    }

    /// A run stays undone while any rollback or restore that covers it stands.
    pub(super) fn stands(&self, id: &RunId) -> bool {
        !self.in_force.iter().any(|undo| self.covers(undo, id) && self.stands(undo))
    }

    /// A run, then the run that it redoes, and so on.
    pub(super) fn origins<'a>(&'a self, id: &'a RunId) -> impl Iterator<Item = &'a RunId> {
        let table = self.runs[id].opened.table;
        std::iter::successors(Some(id), move |it| {
            self.runs[*it].redoes().filter(|origin| self.runs[*origin].opened.table == table)
        })
    }

    /// The jobs whose rows lie behind those of `job`, from itself down.
    fn behind<'a>(&'a self, job: &'a JobId) -> impl Iterator<Item = &'a JobId> {
        std::iter::successors(Some(job), |it| {
            let run = &self.runs[&it.run];
            self.content_at(run.opened.table, it.bundle, run.updates()?)
        })
    }

    /// The updates that a run which opens now would be repeating: those of its function, if it is a
    /// redo or they have stopped.
    pub(super) fn repeated_by(&self, run: &Run) -> BTreeSet<RunId> {
        let has_stopped =
            |id, its: &Run| its.open.bundles.iter().any(|it| self.settled(id, it).is_none());
        let repeated = self.runs.iter().filter(|(id, its)| {
            its.function == run.function
                && its.updates().is_some()
                && (run.redoes().is_some() || has_stopped(id, its))
        });
        repeated.map(|(id, _)| id.clone()).collect()
    }

    pub(super) fn check_applied_once(&self, id: &JobId) -> Verdict {
        let repeats = &self.runs[&id.run].repeats;
        let twice = self.behind(id).skip(1).find(|it| repeats.contains(&it.run));
        ensure!(twice.is_none(), Promise::Updates, "{id} repeats the change of {twice:?}");
        Ok(())
    }

    /// Why a bundle's rows are not what its standing runs set out to make, if they are not.
    fn flaw(&self, table: TableId, content: &JobId) -> Option<String> {
        let (bundle, behind) = (content.bundle, self.behind(content).collect_vec());
        let claims = self.claims(table, bundle).into_iter();
        // A refresh may make a bundle that no user's run has. Its rows then have their recipe's place.
        let is_refresh = |it: &JobId| self.runs[&it.run].open.remaking().is_some();
        let first = self.history(table, bundle).first().filter(|it| is_refresh(&it.by));
        let is_older =
            |job: &JobId| first.is_some_and(|it| self.runs[&job.run].opened.seq < it.seq);
        let claims = claims.filter(|it| !is_refresh(it) && !is_older(it));
        let claims = claims.chain(first.map(|it| &it.by));
        let replay = claims.take_while_inclusive(|it| self.runs[&it.run].updates().is_some());
        // One function over one table writes rows of one kind, whichever run it was.
        let kind = |job: &JobId| {
            let run = &self.runs[&job.run];
            (run.function, run.source().id, run.updates().map(|_| job.clone()))
        };
        if !replay.clone().map(kind).eq(behind.iter().copied().map(kind)) {
            return Some(format!(
                "it has {behind:?}, and a replay gives {:?}",
                replay.collect_vec()
            ));
        }
        let stopped_short = self.writers(table).into_iter().find(|(id, run)| {
            // Another run of an update has applied it to the rows that this one had read.
            let has_twin = |read| {
                let read = self.content_at(table, bundle, read);
                let since = behind.iter().position(|it| Some(*it) == read).unwrap_or(0);
                behind[..since].iter().any(|it| self.runs[&it.run].function == run.function)
            };
            let behind = || behind.iter().map(|it| &self.runs[&it.run]);
            let takes_its_place = |other: &Run| {
                other.opened.seq >= run.opened.seq
                    && (other.updates().is_none() || run.updates().is_some())
            };
            let is_alike = |other: &Run| {
                run.updates().is_none()
                    && other.function == run.function
                    && other.source().id == run.source().id
            };
            run.function.is_some()
                && run.open.remaking().is_none()
                && run.open.bundles.contains(bundle)
                && of_run(&self.jobs, id).any(|(job, _)| self.has_committed(job))
                && self.stands(id)
                && !behind().any(takes_its_place)
                && !run.updates().is_some_and(has_twin)
                && !behind().filter(|it| it.opened.seq < run.opened.seq).all(is_alike)
        });
        stopped_short.map(|(id, _)| format!("{id} has committed elsewhere, and not there"))
    }

    /// Whether the newest run to concern a bundle has written it whole.
    fn is_fresh(&self, table: TableId, bundle: BundleId, content: &JobId) -> bool {
        let mut writers = self.writers(table).into_iter();
        let newest =
            writers.rfind(|(_, it)| it.function.is_none() || it.open.bundles.contains(bundle));
        newest.is_some_and(|(id, run)| {
            *id == content.run && run.updates().is_none() && run.open.remaking().is_none()
        })
    }

    /// The runs behind some rows that can move them between bundles.
    fn movers<'a>(&'a self, content: &'a JobId) -> impl Iterator<Item = &'a Run> {
        self.behind(content).map(|it| &self.runs[&it.run]).filter(|run| {
            matches!(&run.open.kind, OpenKind::Function { sources, whole, .. }
                if sources.iter().any(|own| whole.iter().any(|it| it.id == own.id)))
        })
    }

    /// Whether a table has rows of such a run, and lacks one of its bundles.
    fn lacks_moved_rows(&self, table: TableId) -> bool {
        let all = self.swaps.range((table, BundleId(0))..=(table, BundleId(u64::MAX)));
        let held = all.filter_map(|(_, swaps)| swaps.last()?.content.as_ref()).collect_vec();
        let has = BTreeSet::from_iter(held.iter().map(|it| it.bundle));
        let mut movers = held.iter().flat_map(|it| self.movers(it));
        movers.any(|run| run.open.bundles.iter().any(|it| !has.contains(&it)))
    }

    /// Holds what `table` would now say against the oracle's own account.
    pub(super) fn check_marks(&mut self, table: TableId, all: &Records) -> Verdict {
        let Table { name, kind: TableKind::Target(_), retired: None, .. } = &self.tables[&table]
        else {
            return Ok(());
        };
        let mut marks = read::detail(all, name).expect("it has that name").stale;
        // A mark that names a source only says that the rows are stale, and stops no reader.
        let half_rewritten = marks.iter().filter(|it| !it.reason.starts_with("the source `"));
        let marked = half_rewritten.map(|it| it.blocks).collect_vec();
        let lacks_moved_rows = self.lacks_moved_rows(table);
        marks.retain(|it| !it.reason.starts_with("the source"));
        for (&(_, bundle), swaps) in
            self.swaps.range((table, BundleId(0))..=(table, BundleId(u64::MAX)))
        {
            let Some(content) = swaps.last().and_then(|it| it.content.as_ref()) else { continue };
            if lacks_moved_rows && self.movers(content).next().is_some() {
                let is_marked = marked.iter().any(|it| it.overlaps(bundle.blocks()));
                ensure!(is_marked, Promise::Marks, "rows may have left bundle {bundle} unmarked");
            } else if marks.iter().any(|it| it.blocks.overlaps(bundle.blocks())) {
                let is_fresh = self.is_fresh(table, bundle, content);
                ensure!(!is_fresh, Promise::Marks, "{content} has not cleared {marks:?}");
            } else {
                let flaw = self.flaw(table, content);
                ensure!(flaw.is_none(), Promise::Marks, "bundle {bundle} is unmarked: {flaw:?}");
            }
        }
        self.coverage.hit_if(!marks.is_empty(), Seen::HalfRewritten);
        Ok(())
    }
}
