//! The check of one swap. It reads the records of a few runs and tables, and at most that bundle's censuses.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use rebundle_model::{BundleId, BundleSet, JobId, RunId, list_ranges};

use super::complete::{self, Censuses};
use super::import::KnownImports;
use super::output::Comparison;
use super::overhang::Overhang;
use super::rule::{NewRows, Replacement, Verdict};
use crate::lineage::making::{Made, Making};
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
    behind: RefCell<BTreeMap<RunId, Rc<Behind>>>,
    /// They are all that an empty bundle needs, and far smaller.
    holes: RefCell<BTreeMap<RunId, Rc<Holes>>>,
    imports: KnownImports,
    /// Both are by the makers of the held rows and of the new ones. Bundles without a rule are free.
    rules: RefCell<BTreeMap<[RunId; 2], Rules>>,
    overhangs: RefCell<BTreeMap<[RunId; 2], Option<Overhang>>>,
}

type Rules = Vec<(BundleSet, Rc<Replacement>)>;

/// What one run has recorded of its input.
struct Behind {
    provenance: Rc<Provenance>,
    holes: Rc<Holes>,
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
        if self.holes(records, job)?.missing.overlaps(job.bundle.blocks())
            && let [old, new] = [held.made_by(), job].map(|it| self.behind(records, it))
            && let Some(reason) = new?.lacks_blocks_of(records, &*old?, job.bundle)?
        {
            return Ok(Some(Objection::Refused(reason)));
        }
        if held.files.is_empty() {
            return Ok(None);
        }
        let (old, behind) = (self.behind(records, held.made_by())?, self.behind(records, job)?);
        let mut keep = None;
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
                        reasons.note_reorg(records, target, &old.provenance, job.bundle)?;
                    }
                    keep = Some(reasons.unproven());
                }
                Verdict::Free | Verdict::Fewer(_) | Verdict::Unproven { .. } => {}
            }
        }
        let overhang = match behind.provenance.spanned.is_empty() {
            true => None,
            false => self.overhang(records, (run, target), [held, new])?,
        };
        let new = (new, &run.opened.columns[..], &*target.block_column);
        Ok(Comparison::new(records, target, held, new, keep, overhang)?.map(Objection::Uncompared))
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
        let (mut known, makers) =
            (self.rules.borrow_mut(), [held.made_by(), job].map(|it| it.run.clone()));
        if !known.contains_key(&makers) {
            let (old, behind) = (self.behind(records, held.made_by())?, self.behind(records, job)?);
            let mut rules = Vec::new();
            if !NewRows::have_sole_import(&behind.provenance, &old.provenance) {
                let new = Rc::new(NewRows {
                    making: Making::of_run(records, run)?,
                    behind: behind.provenance.clone(),
                    holes: Holes::clone(&behind.holes),
                    bundles: run.bundles.clone(),
                });
                for made in Made::by(records, &makers[0])? {
                    let (known, table) = ((records, &self.imports), run.opened.table);
                    let rule = Replacement::of(known, table, &new, (&made, &old.provenance))?;
                    rules.extend(rule.map(|it| (made.bundles, Rc::new(it))));
                }
            }
            known.insert(makers.clone(), rules);
        }
        Ok(known[&makers].iter().find(|it| it.0.contains(job.bundle)).map(|it| it.1.clone()))
    }

    fn overhang(
        &self,
        records: &dyn Records,
        (run, target): (&Run, &Table),
        rows: [&Content; 2],
    ) -> Result<Option<Overhang>> {
        let (mut known, makers) =
            (self.overhangs.borrow_mut(), rows.map(|it| it.made_by().run.clone()));
        if !known.contains_key(&makers) {
            known.insert(makers.clone(), Overhang::of(records, target, run, &makers[0])?);
        }
        Ok(known[&makers].clone())
    }

    fn holes(&self, records: &dyn Records, job: &JobId) -> Result<Rc<Holes>> {
        if let Some(known) = self.holes.borrow().get(&job.run) {
            return Ok(known.clone());
        }
        let holes = Rc::new(Holes::of_run(records, &job.run)?);
        self.holes.borrow_mut().insert(job.run.clone(), holes.clone());
        Ok(holes)
    }

    fn behind(&self, records: &dyn Records, job: &JobId) -> Result<Rc<Behind>> {
        let mut known = self.behind.borrow_mut();
        if !known.contains_key(&job.run) {
            let provenance = Rc::new(Provenance::of_run(records, &job.run)?);
            let holes = self.holes(records, job)?;
            known.insert(job.run.clone(), Rc::new(Behind { provenance, holes }));
        }
        Ok(known[&job.run].clone())
    }
}

impl Behind {
    /// Why it may not replace the `old` rows of a bundle, if those have blocks that it lacks.
    fn lacks_blocks_of(
        &self,
        records: &dyn Records,
        old: &Self,
        bundle: BundleId,
    ) -> Result<Option<String>> {
        let [had, has] = [old, self].map(|it| it.holes.within(&bundle.blocks().into()));
        let lacking = has.missing.difference(&had.missing.union(&had.unsure));
        let mut lacking =
            lacking.difference(&retracted::behind(records, &old.provenance, &lacking.bundles())?);
        if !lacking.is_empty() {
            let [had, now] = [old, self].map(|it| it.provenance.within(&every_bundle()));
            let of_heirs = retracted::behind_heirs(records, [&had, &now], &[], &lacking.bundles())?;
            let abandoned = arms::abandoned(&old.provenance, &now, bundle);
            lacking = lacking.difference(&of_heirs.all()).difference(&abandoned);
        }
        let blocks = (!lacking.is_empty()).then(|| list_ranges(lacking.ranges()));
        Ok(blocks.map(|it| format!("the input lacks blocks {it}, which the table has")))
    }
}
