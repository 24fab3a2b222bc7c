//! After a rollback or a restore, each bundle holds the rows of the newest run that stands.

use std::rc::Rc;

use itertools::Itertools;

use super::content::Content;
use super::runs::{Run, Work};
use super::{Judge, Verdict, ensure, refuse, rows_of};
use crate::Scene;
use crate::drivers::{End, Outcome};
use crate::script::chain::BUNDLES;
use crate::script::{Name, RunNo};

impl Judge<'_> {
    pub(super) fn rollback(&mut self, id: RunNo, of: RunNo, outcome: &Outcome) -> Verdict {
        let Some(run) = self.runs.get(&of) else { return refuse(outcome) };
        let is_last = self.runs_of(run.table).next_back().is_some_and(|(last, _)| last == of);
        let scene = if run.plan().is_some() { Scene::RolledBack } else { Scene::UndoUndone };
        self.scenes.count_if(outcome.end == End::Done, scene);
        self.undo(id, run.table, vec![of], is_last && !run.committed.is_empty(), outcome)
    }

    pub(super) fn restore_to(
        &mut self,
        id: RunNo,
        name: Name,
        to: RunNo,
        outcome: &Outcome,
    ) -> Verdict {
        let table = self.runs.get(&to).map(|run| run.table);
        let Some(table) = table.filter(|it| self.names.get(&name) == Some(it)) else {
            return refuse(outcome);
        };
        let later = self.runs_of(table).map(|(run, _)| run).filter(|run| *run > to).collect_vec();
        let has_written =
            |run| self.runs[run].plan().is_some() && !self.runs[run].committed.is_empty();
        let may_be_plain = !later.is_empty() && later.iter().chain([&to]).all(has_written);
        self.scenes.count_if(outcome.end == End::Done, Scene::RestoredToARun);
        self.undo(id, table, later, may_be_plain, outcome)
    }

    fn undo(
        &mut self,
        id: RunNo,
        table: usize,
        undone: Vec<RunNo>,
        may_be_plain: bool,
        outcome: &Outcome,
    ) -> Verdict {
        let it = &self.tables[table];
        let is_intact = it.names.len() == 1
            && self.successor(table) == Some(table)
            && !it.has_expired
            && !it.was_damaged;
        // A run that was superseded may never have made the rows that are due.
        let is_whole = |(_, run): (_, &Run)| run.is_settled && run.committed == run.bundles;
        let is_plain = may_be_plain && is_intact && self.runs_of(table).all(is_whole);
        ensure!(!is_plain || outcome.end == End::Done, PlainUndoRefused, "{}", outcome.said);
        if outcome.end == End::Refused {
            return Ok(());
        }
        self.scenes.count_if(it.was_damaged && outcome.end == End::Done, Scene::UndoneAfterDamage);
        let (committed, is_settled) = (outcome.committed.clone(), outcome.end == End::Done);
        self.runs.insert(
            id,
            Run {
                table,
                work: Work::Undo(undone),
                bundles: outcome.bundles.clone(),
                committed,
                written: Default::default(),
                removed: Default::default(),
                is_settled,
            },
        );
        // One that lacked a file has left that bundle as it was.
        let are_all_done = self.runs_of(table).all(|(_, it)| it.is_settled || it.plan().is_some());
        for bundle in 0..BUNDLES {
            let due = self.due(table, bundle).map(|(_, content)| content);
            let table = &mut self.tables[table];
            let differs = rows_of(&due) != rows_of(&table.bundles[bundle]);
            if outcome.committed.contains(&bundle) {
                table.is_damaged[bundle] &= !differs;
                table.bundles[bundle] = due;
            } else {
                ensure!(!(differs && are_all_done), BundleLeftOut, "{id} left bundle {bundle}");
            }
        }
        Ok(())
    }

    fn stands(&self, run: RunNo) -> bool {
        let undoes = |it: &Run| {
            matches!(&it.work, Work::Undo(undone) if undone.contains(&run))
                && (it.is_settled || !it.committed.is_empty())
        };
        !self.runs.iter().any(|(undo, it)| undoes(it) && self.stands(*undo))
    }

    /// The newest run that stands and has written this bundle, and what it wrote.
    pub(super) fn due(&self, table: usize, bundle: usize) -> Option<(RunNo, Rc<Content>)> {
        let mut standing = self.runs_of(table).rev().filter(|(id, _)| self.stands(*id));
        let (id, run) = standing
            .find(|(_, it)| it.written[bundle].is_some() || it.removed.contains(&bundle))?;
        Some((id, run.written[bundle].clone()?))
    }
}
