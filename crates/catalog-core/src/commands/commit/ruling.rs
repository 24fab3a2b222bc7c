//! Decides a commit from the records, and writes nothing.

use rebundle_model::catalog_link::{Commit, JobAnswer};
use rebundle_model::job::{Manifest, Outcome};
use rebundle_model::{BundleId, BundleSet, RunId};

use super::{CommitTxn, unknown_run};
use crate::Result;
use crate::commands::{remake, repair, unchanged, undo};
use crate::guards::erasure::{Comparison, Objection};
use crate::guards::staged;
use crate::state::records::{Content, Held, Run, Standing};
use crate::state::sabotage::Sabotage;
use crate::state::store::Typed;
use crate::state::{keys, summaries};

/// What a commit comes to, before its files are looked at.
#[expect(clippy::large_enum_variant, reason = "most are swaps")]
pub(super) enum Ruling {
    /// Nothing is written.
    Answer(JobAnswer),
    /// This is recorded, without a swap.
    Refuse(Outcome),
    /// The run leaves the bundle to this remake, and stands as if it had written it.
    Cede(RunId),
    /// This content takes the place of what is held, if its files are sound.
    Swap { held: Option<Held>, content: Option<Content>, comparison: Option<Comparison> },
}

impl CommitTxn<'_, '_> {
    /// For a commit that cannot be ruled on. Records a conflict, unless its job has an outcome or is unknown.
    pub fn refuse_if_open(&mut self, commit: &Commit, reason: String) -> Result<JobAnswer> {
        let standing = self.ask(&commit.job)?;
        if standing != JobAnswer::Open {
            return Ok(standing);
        }
        let outcome = Outcome::Conflicted { reason };
        self.record(commit, outcome.clone(), None)?;
        Ok(JobAnswer::Recorded(outcome))
    }

    pub(super) fn rule(&self, commit: &Commit) -> Result<Ruling> {
        let ruling = self.rule_on_rows(commit)?;
        let Ruling::Swap { content: Some(content), .. } = &ruling else { return Ok(ruling) };
        let table = &self.tables[&self.runs[&commit.job.run].0.opened.table];
        let clash = self.makers.clash(self.txn, table, content)?;
        Ok(clash.map_or(ruling, |reason| Ruling::Refuse(Outcome::Conflicted { reason })))
    }

    /// Those that older runs hold in a `run`'s bundles but `this` one.
    fn rows_to_replace(&self, run: &Run, this: BundleId) -> Result<u64> {
        let others = run.bundles.difference(&BundleSet::from_iter([this]));
        let swapped = self.swapped.get(&run.opened.table).into_iter().flatten();
        let (unchanged, swapped) = (
            others.difference(&swapped.clone().map(|it| *it.0).collect()),
            swapped.filter(|it| others.contains(*it.0)).map(|it| it.1),
        );
        let held = summaries::held(self.txn, run.opened.table, &unchanged)?;
        Ok(held
            .iter()
            .chain(swapped)
            .filter(|it| it.by.seq < run.opened.seq)
            .map(|it| it.rows)
            .sum())
    }

    fn rule_on_rows(&self, Commit { job, manifest }: &Commit) -> Result<Ruling> {
        let Some((run, progress)) = self.runs.get(&job.run) else {
            return Ok(Ruling::Answer(unknown_run(job)));
        };
        let reject = |why| Ok(Ruling::Answer(JobAnswer::Rejected(why)));
        let recorded = |outcome| Ok(Ruling::Answer(JobAnswer::Recorded(outcome)));
        let held = self.txn.find(&keys::partition(run.opened.table, job.bundle))?;
        let newer = held.as_ref().filter(|it| it.seq > run.opened.seq).map(|it| it.job.run.clone());
        let jobs = self.txn.find(&keys::jobs(&job.run, job.bundle))?;
        match run.standing(progress, jobs.as_ref(), job) {
            Standing::Recorded(earlier) if earlier.manifest != *manifest => {
                return reject(format!("job {job} was recorded with another manifest"));
            }
            Standing::Recorded(earlier) => {
                return match newer {
                    Some(by) if self.sabotaged.by(Sabotage::RunOrderBeforeOutcome) => {
                        recorded(Outcome::Superseded { by })
                    }
                    _ => recorded(earlier.outcome.clone()),
                };
            }
            Standing::Abandoned => return recorded(Outcome::Abandoned),
            Standing::Unknown(why) => return reject(why),
            Standing::Open => {}
        }
        if let Some(of) = &run.repairs {
            let history = &self.histories[&run.opened.table];
            return Ok(
                match repair::rule(
                    self.txn,
                    self.sabotaged,
                    history,
                    of,
                    (job, manifest),
                    held.as_ref(),
                )? {
                    Ok(offered) => Ruling::Swap { held, content: Some(offered), comparison: None },
                    Err(outcome) => Ruling::Refuse(outcome),
                },
            );
        }
        if let Some(terms) = &run.remakes
            && let Some(outcome) = terms.breach(&self.tables[&run.opened.table], held.as_ref())
            && !self.sabotaged.by(Sabotage::RemakeOverAnyRows)
        {
            return Ok(Ruling::Refuse(outcome));
        }
        if let Some(by) = newer
            && (*manifest == Manifest::Yield || !self.sabotaged.by(Sabotage::NoRunOrder))
        {
            return self.overtaken(run, held.as_ref(), by).map(Ruling::Refuse);
        }
        // A refresh has applied this run's function here, so a publish or drop did not wait for the run.
        if let Some(held) =
            held.as_ref().filter(|it| it.seq == run.opened.seq && it.job.run != job.run)
            && let name = &self.tables[&run.opened.table].name
            && self.txn.find(&keys::name_seq(name))? >= Some(run.opened.seq)
        {
            return Ok(Ruling::Refuse(Outcome::Superseded { by: held.job.run.clone() }));
        }
        if let Some(held) = held.as_ref().filter(|it| remake::is_ceded(run, it)) {
            return Ok(Ruling::Cede(held.job.run.clone()));
        }
        // A run that was sent before a repair may be accepted after it, and its rows are still newer.
        if let Some(held) =
            held.as_ref().filter(|it| progress.repairs.is_some_and(|seen| it.version > seen))
        {
            let reason = format!(
                "run `{}` has written these rows since this repair was accepted; close it, and verify \
                 the table again",
                held.job.run
            );
            return Ok(Ruling::Refuse(Outcome::Conflicted { reason }));
        }
        if let Some((read, held)) = self.updates.get(&job.run).zip(held.as_ref())
            && held.version > *read
            && !self.sabotaged.by(Sabotage::UpdateOverChangedRows)
        {
            let reason = format!(
                "run `{}` changed these rows after this run had read them; run the function again \
                 on these `--blocks`",
                held.job.run
            );
            let history = &self.histories[&run.opened.table];
            let twin = undo::outcome_under_twin(history, run.opened.seq, held);
            return Ok(Ruling::Refuse(twin.unwrap_or(Outcome::Conflicted { reason })));
        }
        match (manifest, &run.rolls_back) {
            (Manifest::Files(_) | Manifest::Digested { .. } | Manifest::Unchanged(_), None) => {
                if let Some(reason) = staged::flaw(run.opened.table, job, manifest) {
                    return Ok(Ruling::Refuse(Outcome::Failed { reason }));
                }
                let now = held.as_ref().and_then(|held| held.content.as_ref());
                let mut content = unchanged::content(
                    self.txn,
                    &self.erasure,
                    self.sabotaged,
                    job,
                    manifest,
                    now,
                )?;
                if let Some(terms) = &run.remakes {
                    content.iter_mut().for_each(|it| it.remade = Some(terms.remade.clone()));
                }
                if let Some(reason) =
                    self.orphans.objection(self.txn, (&job.run, run), held.as_ref())?
                {
                    return Ok(Ruling::Refuse(Outcome::Conflicted { reason }));
                }
                if run.remakes.is_none()
                    && let Some(outcome) =
                        self.setbacks.objection(self.txn, (&job.run, run), held.as_ref())?
                {
                    return Ok(Ruling::Refuse(outcome));
                }
                let Some(new) = &content else {
                    return Ok(Ruling::Refuse(Outcome::Failed { reason: unchanged::GONE.into() }));
                };
                let into = (run, &self.tables[&run.opened.table]);
                let objection =
                    now.map(|it| self.erasure.objection(self.txn, self.sabotaged, into, it, new));
                let comparison = match objection.transpose()?.flatten() {
                    Some(Objection::Uncounted) => return Ok(Ruling::Answer(JobAnswer::Doubted)),
                    Some(Objection::Refused(reason)) => {
                        return Ok(Ruling::Refuse(Outcome::Conflicted { reason }));
                    }
                    Some(Objection::Uncompared(comparison)) => Some(comparison),
                    None => None,
                };
                let guard = progress.guard.map(|it| it.after_swap(held.as_ref(), content.as_ref()));
                let more = match guard.zip(held.as_ref()) {
                    Some((it, held)) if it.is_outgrown(held, content.as_ref()) => {
                        self.rows_to_replace(run, job.bundle)?
                    }
                    Some(_) | None => 0,
                };
                Ok(match guard.and_then(|it| it.objection(more)) {
                    Some(reason) => Ruling::Refuse(Outcome::Conflicted { reason }),
                    None => Ruling::Swap { held, content, comparison },
                })
            }
            (Manifest::Restore, Some((subject, seq))) => {
                let now = held.as_ref().and_then(|held| held.content.as_ref());
                let history = self.histories[&run.opened.table].seen_by(run.opened.seq);
                // The undo that it undoes has left the bundle alone, and so has every run since.
                let is_untouched = history.get(*seq).recipe().is_none()
                    && held.as_ref().is_some_and(|it| it.seq < *seq);
                Ok(match undo::due(self.txn, &history, job.bundle)? {
                    Err(obstacle) => Ruling::Refuse(obstacle.outcome()),
                    Ok(content) if content.as_ref() == now && !is_untouched => {
                        let by = held.map_or(subject.clone(), |held| held.job.run);
                        Ruling::Refuse(Outcome::Superseded { by })
                    }
                    Ok(content) => Ruling::Swap { held, content, comparison: None },
                })
            }
            (Manifest::Yield, _) => reject(format!("job {job} yields, but to no newer run")),
            (Manifest::Files(_) | Manifest::Digested { .. } | Manifest::Unchanged(_), Some(_)) => {
                reject(format!("job {job} can only restore"))
            }
            (Manifest::Restore, None) => reject(format!("job {job} is not part of a rollback")),
        }
    }

    /// What a job comes to whose bundle the newer run `by` has taken.
    fn overtaken(&self, run: &Run, held: Option<&Held>, by: RunId) -> Result<Outcome> {
        let held = held.filter(|held| held.job.run == by);
        let Some((held, history)) = held.zip(self.histories.get(&run.opened.table)) else {
            return Ok(Outcome::Superseded { by });
        };
        match run.rolls_back {
            None => undo::outcome_under(self.txn, history, run.opened.seq, held),
            Some(_) => {
                undo::outcome_of_late_rollback(self.txn, &history.seen_by(run.opened.seq), held)
            }
        }
    }
}
