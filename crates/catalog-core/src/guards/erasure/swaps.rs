//! The check of one swap. It reads the records of a few runs and tables, and at most that bundle's censuses.

use std::rc::Rc;

use rebundle_model::{BundleSet, JobId, RunId, list_ranges};

use super::complete::{self, Censuses};
use super::import::KnownImports;
use super::output::{Comparison, Demand};
use super::overhang::Overhang;
use super::rule::{NewRows, Replacement, Verdict};
use super::totals;
use crate::lineage::cache::Cache;
use crate::lineage::making::Making;
use crate::lineage::pinned::Pinned;
use crate::lineage::{arms, retracted};
use crate::state::keys;
use crate::state::provenance::{Holes, Provenance};
use crate::state::records::{Content, Held, Run, Table};
use crate::state::sabotage::Sabotage;
use crate::state::store::Typed;
use crate::state::summaries::every_bundle;
use crate::state::txn::Txn;
use crate::{Records, Result, Sabotaged};

/// What stands between a job and its swap.
pub(crate) enum Objection {
    /// For this reason.
    Refused(String),
    /// An import is about to be counted.
    Uncounted,
    Uncompared(Comparison),
}

/// Decodes each run's records once for all the commits of a request.
#[derive(Default)]
pub(crate) struct Swaps {
    behind: Cache<RunId, Provenance>,
    /// They are all that an empty bundle needs, and far smaller.
    holes: Cache<RunId, Holes>,
    imports: KnownImports,
    /// Both are by the makers of the held rows and of the new ones. Bundles without a rule are free.
    rules: Cache<[RunId; 2], Vec<(BundleSet, Rc<Replacement>)>>,
    overhangs: Cache<[RunId; 2], Option<Overhang>>,
}

impl Swaps {
    /// Reads in one round trip the censuses that these jobs of function runs will be judged by.
    pub fn preload<'a>(
        &self,
        txn: &mut Txn,
        jobs: impl Iterator<Item = (&'a JobId, &'a Run)>,
    ) -> Result<()> {
        let mut wanted = Vec::new();
        for (job, run) in jobs.filter(|(_, run)| run.repairs.is_none() && run.diff.is_none()) {
            if let Some(Held { content: Some(held), seq, .. }) =
                txn.find(&keys::partition(run.opened.table, job.bundle))?
                && seq < run.opened.seq
                && let Some(rule) = self.rule(txn, (job, run), &held)?
            {
                wanted.extend(rule.needs(job.bundle));
            }
        }
        txn.preload(wanted.iter().map(complete::key))
    }

    /// To the `new` rows of a function `run`, in the place of those that `target` has `held`.
    pub fn objection(
        &self,
        records: &dyn Records,
        sabotaged: Sabotaged,
        (run, target): (&Run, &Table),
        held: &Content,
        new: &Content,
    ) -> Result<Option<Objection>> {
        let job = new.made_by();
        if let Some(reason) = self.lacking_blocks(records, held, job)? {
            return Ok(Some(Objection::Refused(reason)));
        }
        if held.files.is_empty() {
            return Ok(None);
        }
        let (old, behind) = (self.behind(records, held.made_by())?, self.behind(records, job)?);
        // An older run may have totalled more blocks since this one was opened.
        if target.is_lookup()
            && !run.may_shrink
            && run.repairs.is_none()
            && let Some(it) = totals::refusal(records, &target.name, [&old, &behind])?
        {
            let reason = format!("{}; {}", it.message, it.hint.unwrap_or_default());
            return Ok(Some(Objection::Refused(reason)));
        }
        let mut demand = None;
        if let Some(rule) = self.rule(records, (job, run), held)? {
            let censuses = Censuses::load(records, rule.needs(job.bundle))?;
            for import in censuses.uncounted() {
                if records.find(&keys::uncounted(import))?.is_some_and(|it| !it.was_tried) {
                    return Ok(Some(Objection::Uncounted));
                }
            }
            match rule.judge(records, job.bundle, &censuses)? {
                Verdict::Fewer(it) if !sabotaged.by(Sabotage::NoInputRule) => {
                    let refusal = it.refusal(&target.name);
                    let hint = refusal.hint.unwrap_or_default();
                    let reason = format!("{}; {hint}, and start a new run", refusal.message);
                    return Ok(Some(Objection::Refused(reason)));
                }
                // An edit that has lost its declaration since the submit may still prove itself.
                Verdict::Unproven { mut reasons, .. } if !sabotaged.by(Sabotage::NoOutputRule) => {
                    if run.remakes.is_none() {
                        reasons.note_reorg(&Pinned::now(records, target), &old, job.bundle)?;
                    }
                    demand = Some(Demand::Unproven(reasons.unproven()));
                }
                Verdict::Free | Verdict::Fewer(_) | Verdict::Unproven { .. } => {}
            }
        }
        if demand.is_none() && !behind.spanned.is_empty() {
            let find =
                || Overhang::of(&Pinned::now(records, target), run, (&job.run, &behind), &old);
            let found =
                self.overhangs.get(&[held.made_by(), job].map(|it| it.run.clone()), find)?;
            demand = Rc::unwrap_or_clone(found).map(Demand::Overhang);
        }
        let Some(demand) = demand else { return Ok(None) };
        let new = (new, &run.opened.columns[..], &*target.block_column);
        Ok(Comparison::new(records, target, held, new, demand)?.map(Objection::Uncompared))
    }

    /// Whether two jobs of one bundle had the same blocks of it as input.
    pub fn have_same_blocks(&self, records: &dyn Records, [a, b]: [&JobId; 2]) -> Result<bool> {
        let blocks = a.bundle.blocks().into();
        let holes = |job| self.holes(records, job).map(|it| it.within(&blocks));
        Ok(holes(a)? == holes(b)?)
    }

    /// None if the `job` may replace the `held` rows whatever its imports hold.
    fn rule(
        &self,
        records: &dyn Records,
        (job, run): (&JobId, &Run),
        held: &Content,
    ) -> Result<Option<Rc<Replacement>>> {
        if held.files.is_empty() {
            return Ok(None);
        }
        let rules = self.rules.get(&[held.made_by(), job].map(|it| it.run.clone()), || {
            let (old, behind) = (self.behind(records, held.made_by())?, self.behind(records, job)?);
            if NewRows::have_sole_import(&behind, &old) {
                return Ok(Vec::new());
            }
            let (target, making) = (run.opened.table, Making::of_run(records, run)?);
            let (holes, bundles) = (Holes::of_run(records, &job.run)?, run.bundles.clone());
            let seq = Some(run.opened.seq);
            let new = Rc::new(NewRows { target, making, behind, holes, bundles, seq });
            Replacement::all((records, &self.imports), &new, (&held.made_by().run, &old))
        })?;
        Ok(rules.iter().find(|it| it.0.contains(job.bundle)).map(|it| it.1.clone()))
    }

    fn holes(&self, records: &dyn Records, job: &JobId) -> Result<Rc<Holes>> {
        self.holes.get(&job.run, || Holes::of_run(records, &job.run))
    }

    fn behind(&self, records: &dyn Records, job: &JobId) -> Result<Rc<Provenance>> {
        self.behind.get(&job.run, || Provenance::of_run(records, &job.run))
    }

    /// Why the `new` job may not replace the `held` rows, if those have blocks that it lacks.
    fn lacking_blocks(
        &self,
        records: &dyn Records,
        held: &Content,
        new: &JobId,
    ) -> Result<Option<String>> {
        let missing = self.holes(records, new)?.within(&new.bundle.blocks().into()).missing;
        if missing.is_empty() {
            return Ok(None);
        }
        let [old, now] = [self.behind(records, held.made_by())?, self.behind(records, new)?];
        let had = self.holes(records, held.made_by())?;
        // Where one source was unsure, another may have given rows.
        let mut lacking =
            missing.difference(&had.missing.union(&had.unsure.difference(&held.blocks())));
        lacking = lacking.difference(&retracted::behind(records, &old, &lacking.bundles())?);
        if !lacking.is_empty() {
            let [had, now] = [&old, &now].map(|it| it.within(&every_bundle()));
            let of_heirs = retracted::behind_heirs(records, [&had, &now], &[], &lacking.bundles())?;
            lacking =
                lacking.difference(&of_heirs.all().union(&arms::abandoned(&old, &now, new.bundle)));
        }
        let blocks = (!lacking.is_empty()).then(|| list_ranges(lacking.ranges()));
        Ok(blocks.map(|it| format!("the input lacks blocks {it}, which the table has")))
    }
}
