//! The check of one swap. It reads the records of two runs, and at most that bundle's censuses.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::slice::from_ref;

use rebundle_model::{JobId, RunId, list_ranges};

use super::overhang::Overhang;
use super::rule::{Finding, Replacement};
use super::{Behind, Comparison, Findings, between, census_keys, judge, reason};
use crate::lineage::{arms, retracted};
use crate::state::censuses::Trust;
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
    /// By the makers of the held rows and of the new ones.
    overhangs: RefCell<BTreeMap<[RunId; 2], Option<Overhang>>>,
}

impl Swaps {
    /// Reads in one round trip the censuses that these jobs of function runs will be judged by.
    pub fn preload<'a>(
        &self,
        txn: &mut Txn,
        jobs: impl Iterator<Item = (&'a JobId, &'a Run)>,
    ) -> Result<()> {
        let mut censuses = Vec::new();
        for (job, run) in jobs {
            let new = &self.behind(txn, job)?.provenance;
            let Provenance { read, latest, .. } = new;
            let is_open = read.at(job.bundle).iter().any(|it| it.stamp.trust < Trust::Vouched);
            if (is_open || !latest.at(job.bundle).is_empty())
                && let Some(Held { content: Some(held), .. }) =
                    txn.find(&keys::partition(run.opened.table, job.bundle))?
            {
                let (old, rows) =
                    (self.behind(txn, held.made_by())?, (job.bundle, held.changed_by()));
                censuses.extend(census_keys(&old.replaced_by(new, run.builds_on_target(), rows)));
            }
        }
        txn.preload(censuses)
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
        let (old, behind) = (self.behind(records, held.made_by())?, self.behind(records, job)?);
        let Holes { missing, unsure } = old.holes_in(job.bundle);
        let lacking = behind.holes_in(job.bundle).missing;
        let lacking = lacking.difference(&missing.union(&unsure));
        let mut lacking =
            lacking.difference(&retracted::behind(records, &old.provenance, &lacking.bundles())?);
        if !lacking.is_empty() {
            let [had, now] = [&old, &behind].map(|it| it.provenance.within(&every_bundle()));
            let of_heirs = retracted::behind_heirs(records, [&had, &now], &[], &lacking.bundles())?;
            let abandoned = arms::abandoned(&old.provenance, &now, job.bundle);
            lacking = lacking.difference(&of_heirs.all()).difference(&abandoned);
        }
        if !lacking.is_empty() {
            let blocks = list_ranges(lacking.ranges());
            let reason = format!("the input lacks blocks {blocks}, which the table has");
            return Ok(Some(Objection::Refused(reason)));
        }
        if held.files.is_empty() {
            return Ok(None);
        }
        let (rows, mut lacks) = ((job.bundle, held.changed_by()), Findings::default());
        let replacement = old.replaced_by(&behind.provenance, run.builds_on_target(), rows);
        let (_, finding) = judge(records, from_ref(&replacement), &mut lacks)?.remove(0);
        for import in lacks.uncounted {
            if records.find(&keys::uncounted(import))?.is_some_and(|it| !it.was_tried) {
                return Ok(Some(Objection::Uncounted));
            }
        }
        let mut watches = match finding {
            Finding::Short(it) if !sabotaged.by(Sabotage::NoInputRule) => {
                return Ok(Some(Objection::Refused(reason(&it, &target.name))));
            }
            Finding::DependsOnOutput(watches) if !sabotaged.by(Sabotage::NoOutputRule) => watches,
            Finding::Safe | Finding::Short(_) | Finding::DependsOnOutput(_) => Vec::new(),
        };
        between::review(records, (run, &behind.provenance), held, &mut watches)?;
        let overhang = match behind.provenance.spanned.is_empty() && run.sources.len() < 2 {
            true => None,
            false => self.overhang(records, (run, target), [held, new])?,
        };
        if watches.is_empty() && overhang.is_none() {
            return Ok(None);
        }
        let is_replay = overhang.is_none() && is_replay(records, run, held, &replacement)?;
        let new = (new, &run.opened.columns[..], &*target.block_column);
        Ok(Comparison::of(target, held, new, watches, overhang).map(|mut it| {
            it.is_replay |= is_replay;
            Objection::Uncompared(it)
        }))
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

    fn behind(&self, records: &dyn Records, job: &JobId) -> Result<Rc<Behind>> {
        let mut known = self.behind.borrow_mut();
        if !known.contains_key(&job.run) {
            known.insert(job.run.clone(), Rc::new(Behind::load(records, &job.run)?));
        }
        Ok(known[&job.run].clone())
    }
}

/// Its sources must be imports, since a table between may have been made in another way.
fn is_replay(records: &dyn Records, run: &Run, held: &Content, it: &Replacement) -> Result<bool> {
    let is_import = |source| it.now.iter().any(|it| it.import == source);
    Ok(it.has_same_input()
        && run.sources.iter().copied().all(is_import)
        && records
            .find(&keys::run(&held.made_by().run))?
            .is_some_and(|maker| (&maker.digest, &maker.sources) == (&run.digest, &run.sources)))
}
