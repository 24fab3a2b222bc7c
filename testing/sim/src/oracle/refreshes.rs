//! A refresh never takes a bundle back to earlier input, and changes its function only to that of a rerun that
//! has ceded it. What its plan calls
//! fresh has the rows of the pinned import, and the function of the newest run to have settled it.

use itertools::Itertools;
use rebundle_catalog_core::records::TableKind;
use rebundle_model::refresh::{PlanQuestion, RefreshPlan};
use rebundle_model::table::TablePin;
use rebundle_model::{BundleId, JobId, RunId, RunSeq, TableId};

use super::{Oracle, Promise, Run, Swap, Verdict, ensure};
use crate::refreshes::RefreshEvent;

/// A refresh may leave a table as it is once it has made it from so many inputs.
const ROUNDS: usize = 3;

impl Oracle {
    pub fn planned(&mut self, id: &RunId, question: &PlanQuestion, plan: &RefreshPlan) -> Verdict {
        let mut pins = question.imports.iter().zip(&plan.imports);
        ensure!(pins.all(|(was, is)| was.version <= is.version), Promise::P7, "a pin went back");
        for table in plan.tables.iter().filter(|it| it.stale == 0).map(|it| it.id) {
            if question.served.contains(&table) {
                let rounds = self.rounds(id, table);
                ensure!(rounds >= ROUNDS, Promise::P7, "{id} leaves a table after {rounds} rounds");
                continue;
            }
            let mut has_caught_up = false;
            for (&(_, bundle), swaps) in
                self.swaps.range((table, BundleId(0))..=(table, BundleId(u64::MAX)))
            {
                let Swap { by: job, seq, .. } = swaps.last().expect("a history begins with a swap");
                ensure!(self.has_read(job, &plan.imports), Promise::P7, "{job} is called fresh");
                for (run, its) in self.writers(table) {
                    let has_ended =
                        its.open.remaking().is_none() && !question.at_work.contains(run);
                    let Some(own) = self.settled(run, bundle).filter(|_| has_ended) else {
                        continue;
                    };
                    ensure!(
                        *seq >= its.opened.seq,
                        Promise::P7,
                        "{job} is called fresh, without the function of {own}"
                    );
                    has_caught_up |= *seq == its.opened.seq && !self.has_committed(own);
                }
            }
            self.refresh_events.extend(has_caught_up.then_some(RefreshEvent::FreshAfterCeding));
        }
        Ok(())
    }

    /// From how many inputs a refresh has made all that it meant to of a table.
    fn rounds(&self, refresh: &RunId, table: TableId) -> usize {
        let done = self.writers(table).into_iter().filter(|(id, run)| {
            let is_made = |it| self.settled(id, it).is_some_and(|it| self.has_committed(it));
            id.as_str().starts_with(&format!("{refresh}-")) && run.open.bundles.iter().all(is_made)
        });
        let inputs = done
            .filter_map(|(_, it)| Some((it.source().version, it.open.remaking()?.premise.turn)));
        inputs.unique().count()
    }

    /// Whether the job's input is that of these `imports`, or what its source has now.
    fn has_read(&self, job: &JobId, imports: &[TablePin]) -> bool {
        let read = self.runs[&job.run].source();
        if let Some(pinned) = imports.iter().find(|it| it.id == read.id) {
            return self.input(read, job.bundle) == self.input(pinned, job.bundle);
        }
        match [read.version, self.tables[&read.id].version]
            .map(|it| self.content_at(read.id, job.bundle, it))
        {
            [Some(then), Some(now)] => self.have_same_rows([then, now]),
            _ => false,
        }
    }

    /// Its bundles do not follow from the order of its runs.
    pub(super) fn is_refreshed(&self, table: TableId) -> bool {
        self.runs.values().any(|it| it.opened.table == table && it.open.remaking().is_some())
    }

    /// Call it before the swap is noted. Gives the place that the rows have in the order of runs.
    pub(super) fn check_recipe(&mut self, id: &JobId) -> Verdict<RunSeq> {
        let run = &self.runs[&id.run];
        let held = self.holder(run.opened.table, id.bundle);
        let (seq, old) = held.map(|it| (it.seq, &self.runs[&it.by.run])).unzip();
        if let Some(old) = old.filter(|it| it.open.remaking().or(run.open.remaking()).is_some()) {
            let is_later = old.source().version <= run.source().version;
            let [was, is] = [old, run].map(|it| self.input(it.source(), id.bundle));
            let [then, now] = [old, run]
                .map(|it| self.content_at(it.source().id, id.bundle, it.source().version));
            let is_same =
                was == is || then.zip(now).is_some_and(|it| self.have_same_rows(it.into()));
            ensure!(is_later || is_same, Promise::P7, "{id} went back to earlier input");
        }
        let Some(remaking) = run.open.remaking() else { return Ok(run.opened.seq) };
        let catches_up = self.was_ceded_by(remaking.steps[0].run, run.opened.table, id.bundle);
        self.refresh_events.extend(catches_up.then_some(RefreshEvent::CaughtUp));
        ensure!(
            old.is_none_or(|it| it.function == run.function) || catches_up,
            Promise::P7,
            "{id} changed its function"
        );
        let is_direct = self.is_imported(run.source());
        let place = seq.into_iter().fold(remaking.steps[0].run, Ord::max);
        self.refresh_events.insert(if is_direct {
            RefreshEvent::RemadeFromImport
        } else {
            RefreshEvent::RemadeFromTarget
        });
        Ok(place)
    }

    /// Whether that run has settled the bundle by ceding it to a refresh, and only older runs have written it since.
    fn was_ceded_by(&self, seq: RunSeq, table: TableId, bundle: BundleId) -> bool {
        let has_settled = |(id, run): (_, &Run)| {
            run.opened.seq == seq
                && self.settled(id, bundle).is_some_and(|it| !self.has_committed(it))
        };
        let since = self.history(table, bundle).iter().rev().take_while(|it| it.seq < seq);
        let mut refreshes = since.filter_map(|it| self.runs[&it.by.run].open.remaking());
        refreshes.any(|it| it.beside.contains(&seq))
            && self.writers(table).into_iter().any(has_settled)
    }

    /// Whether the job is a refresh's, and its table is no longer as that had planned.
    pub(super) fn gives_way(&mut self, id: &JobId) -> bool {
        let Some(remaking) = self.runs[&id.run].open.remaking() else { return false };
        let (table, premise) = (remaking.table, remaking.premise);
        self.refresh_events.insert(RefreshEvent::GaveWay);
        matches!(&self.tables[&table].kind, TableKind::Target(it) if it.turn != premise.turn)
            || self.holder(table, id.bundle).is_some_and(|it| it.version > premise.version)
    }

    /// Whether a refresh has made the job's bundle beside its run.
    pub(super) fn cedes(&mut self, id: &JobId) -> bool {
        let opened = &self.runs[&id.run].opened;
        let holder = self
            .holder(opened.table, id.bundle)
            .and_then(|it| self.runs[&it.by.run].open.remaking());
        let cedes = holder.is_some_and(|it| it.beside.contains(&opened.seq));
        self.refresh_events.extend(cedes.then_some(RefreshEvent::Ceded));
        cedes
    }

    /// Whether the job's bundle had blocks that its input lacks, at some moment of the last write.
    pub(super) fn is_behind_an_append(&self, id: &JobId) -> bool {
        let table = &self.tables[&self.runs[&id.run].opened.table];
        let latest_first = self.history(table.id, id.bundle).iter().rev();
        let holders = latest_first.take_while_inclusive(|it| it.version == table.version);
        let Some(own) = self.end_of_input(id) else { return false };
        holders.flat_map(|it| &it.content).any(|it| self.end_of_input(it) > Some(own))
    }

    /// Where the imported blocks behind a job end in its bundle, through any tables. None for an undo.
    fn end_of_input(&self, job: &JobId) -> Option<u64> {
        let (run, bundle) = (&self.runs[&job.run], job.bundle);
        let read = run.function.map(|_| run.source())?;
        if !self.is_imported(read) {
            return self.end_of_input(self.content_at(read.id, bundle, read.version)?);
        }
        self.input(read, bundle).iter().map(|it| it.blocks.end.min(bundle.blocks().end)).max()
    }

    /// Whether a refresh has made the job's bundle from later input.
    pub(super) fn is_behind_a_refresh(&mut self, id: &JobId) -> bool {
        let run = &self.runs[&id.run];
        let mut writers =
            self.history(run.opened.table, id.bundle).iter().map(|it| &self.runs[&it.by.run]);
        let is_behind = writers
            .any(|it| it.open.remaking().is_some() && it.source().version > run.source().version);
        self.refresh_events.extend(is_behind.then_some(RefreshEvent::KeptRunFromGoingBack));
        is_behind
    }
}
