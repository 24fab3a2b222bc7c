//! `verify`, and the repairs that it prints.

use itertools::Itertools;
use rebundle_catalog_core::{read, repairs};
use rebundle_model::api::repair::Repair;
use rebundle_model::{BundleSet, Problem, TableName};
use rebundle_scheduler_core::{CheckedRepair, Lookup, Submitted, stored};

use super::cluster::Cluster;
use super::parsed;
use crate::drivers::{Outcome, repair_id};

impl Cluster {
    pub fn repair(
        &mut self,
        id: &str,
        table: &TableName,
        cancel_after: Option<usize>,
    ) -> Result<Outcome, Problem> {
        let mut lost = self.files(table)?;
        lost.retain(|file| !self.bucket.rows.contains_key(&file.key));
        let damaged = BundleSet::covering(lost.iter().map(|file| file.blocks));
        let mut repairs =
            Repair::of_damage(table, &read::detail(&self.records, table)?.written, &damaged);
        repairs.truncate(cancel_after.map_or(usize::MAX, |_| 1));
        Ok(Outcome::of_all(repairs.into_iter().enumerate().map(|(number, request)| {
            (self.plan_repair(request))
                .and_then(|work| self.submit(parsed(repair_id(id, number)), work, cancel_after))
                .unwrap_or_else(Outcome::refused)
        })))
    }

    fn plan_repair(&self, request: Repair) -> Result<Submitted, Problem> {
        let plan = repairs::plan(&self.records, &request)?;
        let runs = plan.steps.iter().map(|step| {
            let spec = self.look_up(&Lookup::Key(stored::spec_key(&step.run)));
            self.status(&step.run).map(|status| (status, spec))
        });
        let runs: Vec<_> = runs.try_collect()?;
        Ok(Submitted::Repair(Box::new(CheckedRepair::new(request, plan, &runs)?)))
    }
}
