//! A submit that was sent before another began never overwrites it, and a withdrawn one never runs.
//!
//! The oracle goes by when users did things, and not by the numbers that the cluster gave out.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::job::Outcome;
use rebundle_model::{JobId, RunId, RunSeq};

use super::{Oracle, Promise, Verdict, ensure};

/// Counts users' steps.
type Moment = u64;

#[derive(Default)]
pub(super) struct Submits {
    now: Moment,
    /// By deed.
    spans: BTreeMap<usize, Span>,
    /// The deed for which each number was reserved.
    deeds: BTreeMap<(RunId, RunSeq), usize>,
    /// What each withdrawal found reserved when it was first tried.
    withdrawing: BTreeMap<usize, Vec<(RunId, RunSeq)>>,
    withdrawn: BTreeSet<(RunId, RunSeq)>,
}

#[derive(Clone, Copy)]
struct Span {
    began: Moment,
    sent: Option<Moment>,
}

impl Oracle {
    pub fn submit_began(&mut self, deed: usize) {
        self.submits.now += 1;
        self.submits.spans.entry(deed).or_insert(Span { began: self.submits.now, sent: None });
    }

    pub fn submit_sent(&mut self, deed: usize) {
        self.submits.now += 1;
        self.submits.spans.get_mut(&deed).expect("it began").sent.get_or_insert(self.submits.now);
    }

    /// The first deed keeps a number: later ones get it only once its run is open.
    pub fn reserved(&mut self, deed: usize, run: &RunId, seq: RunSeq) {
        self.submits.deeds.entry((run.clone(), seq)).or_insert(deed);
    }

    pub fn withdrawing(&mut self, deed: usize, run: &RunId) {
        let own = self.submits.deeds.keys().filter(|(other, _)| other == run).cloned().collect();
        self.submits.withdrawing.entry(deed).or_insert(own);
    }

    pub fn withdrawn(&mut self, deed: usize) {
        self.submits.withdrawn.extend(self.submits.withdrawing[&deed].iter().cloned());
    }

    pub(super) fn check_not_withdrawn(&self, id: &RunId, seq: Option<RunSeq>) -> Verdict {
        let is_withdrawn =
            seq.is_some_and(|seq| self.submits.withdrawn.contains(&(id.clone(), seq)));
        ensure!(!is_withdrawn, Promise::Rule7, "{id} was opened after it was withdrawn");
        Ok(())
    }

    fn was_sent_before(&self, first: &RunId, second: &RunId) -> bool {
        let span = |id: &RunId| {
            let seq = self.runs[id].open.seq?;
            Some(self.submits.spans[&self.submits.deeds[&(id.clone(), seq)]])
        };
        // Nobody sends a refresh's runs, which alone have no number.
        span(first)
            .zip(span(second))
            .is_some_and(|(first, second)| first.sent.expect("it is open") < second.began)
    }

    /// Before the outcome's swap is noted. A rollback spares newer rows by a rule of its own.
    pub(super) fn check_order_of_sending(&self, id: &JobId, outcome: &Outcome) -> Verdict {
        let run = &self.runs[&id.run];
        let holder = self.holder(run.opened.table, id.bundle).filter(|_| run.function.is_some());
        let Some(holder) = holder else { return Ok(()) };
        let other = &holder.by.run;
        let is_overwritten = match outcome {
            Outcome::Committed { .. } => {
                // To overwrite a higher number is a broken P3, which the swap's own check reports.
                holder.seq < run.opened.seq
                    && holder.content.is_some()
                    && self.was_sent_before(&id.run, other)
            }
            Outcome::Superseded { by } => by == other && self.was_sent_before(other, &id.run),
            Outcome::Failed { .. }
            | Outcome::Unverified { .. }
            | Outcome::Conflicted { .. }
            | Outcome::Abandoned => false,
        };
        ensure!(
            !is_overwritten,
            Promise::Rule1,
            "{id} is {outcome:?} where {other} wrote, against the order in which they were sent"
        );
        Ok(())
    }
}
