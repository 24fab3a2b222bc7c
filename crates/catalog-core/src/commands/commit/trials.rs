//! Tries commits against the rule on less output, and swaps nothing.
//!
//! Comparing the files takes longer than a call may, so a trial is put off until that is done.

use std::collections::BTreeMap;
use std::time::Duration;

use rebundle_model::catalog_link::{CallAnswer, Commit};
use rebundle_model::{JobId, Problem, Tick};

use super::CommitTxn;
use crate::commands::{remake, unchanged};
use crate::guards::erasure::{Comparison, Objection};
use crate::guards::staged::{Lookup, Sighting, Suspects, ToCheck, Verdict};
use crate::state::keys;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::{Result, Sabotaged};

/// A job that nobody has asked about for this long is forgotten.
const FORGET_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Trials {
    jobs: BTreeMap<JobId, Trial>,
    due: Counting,
}

struct Trial {
    asked: Tick,
    comparison: Comparison,
    /// None while its files are being compared.
    verdict: Option<Verdict>,
}

/// The trials of one round of lookups.
#[derive(Default)]
pub struct Counting(Vec<(JobId, ToCheck)>);

impl Counting {
    pub fn lookups(&self) -> Vec<Lookup> {
        self.0.iter().flat_map(|(job, it)| it.lookups(job)).collect()
    }
}

impl Trials {
    /// The outer error is a failed read.
    pub fn answer(
        &mut self,
        now: Tick,
        txn: &mut Txn,
        sabotaged: Sabotaged,
        commits: &[Commit],
    ) -> Result<Result<CallAnswer>> {
        let txn = CommitTxn::load(txn, sabotaged, commits, &[])?;
        let (mut refused, mut is_known) = (Vec::new(), true);
        for commit in commits {
            let verdict = match txn.objection(commit)? {
                None => Verdict::Sound,
                Some(Objection::Refused(reason)) => Verdict::Short(reason),
                Some(Objection::Uncounted) => Verdict::Unchecked,
                Some(Objection::Uncompared(it)) => self.verdict(now, &commit.job, it),
            };
            match verdict {
                Verdict::Short(reason) => refused.push((commit.job.bundle, reason)),
                Verdict::Suspect | Verdict::Unchecked => is_known = false,
                // A file that is unsound is made again after its commit.
                Verdict::Sound | Verdict::Bad(_) | Verdict::Hidden(_) => {}
            }
        }
        Ok(match is_known {
            true => Ok(CallAnswer::Tried(refused)),
            false => Err(Problem::unavailable("the rows are being compared")),
        })
    }

    fn verdict(&mut self, now: Tick, job: &JobId, comparison: Comparison) -> Verdict {
        if let Some(trial) = self.jobs.get_mut(job).filter(|it| it.comparison == comparison) {
            trial.asked = now;
            return trial.verdict.clone().unwrap_or(Verdict::Unchecked);
        }
        let counted = Some(comparison.clone());
        self.due.0.push((
            job.clone(),
            ToCheck { files: vec![], is_read: false, is_seen: false, comparison: counted },
        ));
        self.jobs.insert(job.clone(), Trial { asked: now, comparison, verdict: None });
        Verdict::Unchecked
    }

    pub fn take_due(&mut self, now: Tick) -> Option<Counting> {
        self.jobs.retain(|_, it| now - it.asked < FORGET_AFTER);
        Some(std::mem::take(&mut self.due)).filter(|it| !it.0.is_empty())
    }

    /// Takes one of `sightings` for each of its [`Counting::lookups`].
    pub fn counted(
        &mut self,
        now: Tick,
        suspects: &mut Suspects,
        counting: Counting,
        sightings: Vec<Sighting>,
    ) {
        let mut sightings = sightings.into_iter().chain(std::iter::repeat(Sighting::StoreError));
        for (job, to_check) in counting.0 {
            let found = suspects.check(now, to_check, &mut sightings);
            let is_current = |it: &&mut Trial| Some(&it.comparison) == found.comparison.as_ref();
            match (self.jobs.get_mut(&job).filter(is_current), found.verdict) {
                (None, _) => {}
                // The next call looks again.
                (Some(_), Verdict::Suspect | Verdict::Unchecked) => drop(self.jobs.remove(&job)),
                (Some(trial), verdict) => trial.verdict = Some(verdict),
            }
        }
    }
}

impl CommitTxn<'_, '_> {
    /// None for a commit that would replace nothing. Whatever else stands in its way is left to it.
    fn objection(&self, Commit { job, manifest }: &Commit) -> Result<Option<Objection>> {
        let Some((run, _)) = self.runs.get(&job.run).filter(|(_, it)| !it.closed) else {
            return Ok(None);
        };
        let held = self.txn.find(&keys::partition(run.opened.table, job.bundle))?;
        let held = held.filter(|it| it.seq < run.opened.seq && !remake::is_ceded(run, it));
        let Some(old) = held.and_then(|it| it.content) else {
            return Ok(None);
        };
        let into = (run, &self.tables[&run.opened.table]);
        match unchanged::content(
            self.txn,
            &self.erasure,
            self.sabotaged,
            job,
            manifest,
            Some(&old),
        )? {
            Some(new) => self.erasure.objection(self.txn, self.sabotaged, into, &old, &new),
            None => Ok(None),
        }
    }
}
