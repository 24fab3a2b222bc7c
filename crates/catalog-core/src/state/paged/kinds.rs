//! Which records a page may hold, and what sets one apart from its neighbours.

use rebundle_model::job::{Manifest, Outcome};
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleId, JobId, RunId, TableId, UnixMillis};

use super::{Loan, Numbers, OpenPages, Paged, Shelf};
use crate::state::records::{Held, Jobs, Step, StepKind, files_of};
use crate::state::remakes::LastRemakes;

impl Paged for Jobs {
    type Owner = RunId;

    fn own_folder(run: &RunId) -> String {
        format!("jobs/{run}")
    }

    fn page_folder(run: &RunId) -> String {
        format!("paged-jobs/{run}")
    }

    fn shelf(pages: &OpenPages) -> &Shelf<Self> {
        &pages.jobs
    }

    fn numbers(&self) -> Option<Numbers> {
        let [job] = &self.generations[..] else { return None };
        let is_light =
            matches!(job.outcome, Outcome::Committed { .. } | Outcome::Superseded { .. })
                && job.manifest.files().is_empty()
                && job.manifest.digest().is_none_or(|it| it.rows == 0)
                && job.restored.is_empty()
                && self.replacement.is_none();
        is_light.then(Numbers::default)
    }

    fn relocate(&mut self, place: u64, _: Numbers) {
        self.bundle = BundleId(place);
        let origins = self.generations.iter_mut().filter_map(|it| it.kept_from.as_mut());
        origins.for_each(|it| it.bundle = BundleId(place));
    }

    fn lender(&self) -> Option<&JobId> {
        self.generations.last()?.kept_from.as_ref()
    }

    fn fill(&mut self, Loan { files, digest }: Loan) {
        if let Some(job) = self.generations.last_mut() {
            job.outcome = Outcome::Committed { rows: digest.rows };
            (job.manifest, job.restored) = (Manifest::Unchanged(digest), files);
        }
    }
}

impl Paged for Held {
    type Owner = TableId;

    fn own_folder(table: &TableId) -> String {
        format!("in/{table}/partition")
    }

    fn page_folder(table: &TableId) -> String {
        format!("in/{table}/paged-partitions")
    }

    fn shelf(pages: &OpenPages) -> &Shelf<Self> {
        &pages.partitions
    }

    fn numbers(&self) -> Option<Numbers> {
        files_of(self.content.as_ref()).is_empty().then_some([self.version.0, 0, 0])
    }

    fn relocate(&mut self, place: u64, [version, ..]: Numbers) {
        let bundle = BundleId(place);
        (self.job.bundle, self.version) = (bundle, TableVersion(version));
        if let Some(content) = &mut self.content {
            content.staged_by.bundle = bundle;
            content.kept_by.iter_mut().for_each(|it| it.bundle = bundle);
        }
    }

    fn lender(&self) -> Option<&JobId> {
        Some(&self.content.as_ref()?.staged_by)
    }

    fn fill(&mut self, Loan { files, digest }: Loan) {
        if let Some(content) = &mut self.content {
            (content.files, content.digest) = (files, Some(digest));
        }
    }
}

impl Paged for Step {
    type Owner = TableId;

    fn own_folder(table: &TableId) -> String {
        format!("in/{table}/step")
    }

    fn page_folder(table: &TableId) -> String {
        format!("in/{table}/paged-steps")
    }

    fn shelf(pages: &OpenPages) -> &Shelf<Self> {
        &pages.steps
    }

    fn numbers(&self) -> Option<Numbers> {
        match &self.kind {
            StepKind::Swap { bundle, replaced: None } => Some([self.at.0, bundle.0, 0]),
            StepKind::Swap { bundle, replaced: Some(held) } => {
                held.numbers().map(|[version, ..]| [self.at.0, bundle.0, version])
            }
            StepKind::Repair { .. } | StepKind::Columns | StepKind::Import => None,
        }
    }

    fn relocate(&mut self, place: u64, [at, swapped, version]: Numbers) {
        (self.version, self.at) = (TableVersion(place), UnixMillis(at));
        if let StepKind::Swap { bundle, replaced } = &mut self.kind {
            *bundle = BundleId(swapped);
            replaced.iter_mut().for_each(|it| it.relocate(swapped, [version, 0, 0]));
        }
    }

    fn lender(&self) -> Option<&JobId> {
        let StepKind::Swap { replaced, .. } = &self.kind else { return None };
        replaced.as_ref()?.lender()
    }

    fn fill(&mut self, loan: Loan) {
        if let StepKind::Swap { replaced: Some(held), .. } = &mut self.kind {
            held.fill(loan);
        }
    }
}

impl Paged for LastRemakes {
    type Owner = TableId;

    fn own_folder(table: &TableId) -> String {
        format!("in/{table}/remade")
    }

    fn page_folder(table: &TableId) -> String {
        format!("in/{table}/paged-remakes")
    }

    fn shelf(pages: &OpenPages) -> &Shelf<Self> {
        &pages.remakes
    }

    /// A list grows with each recipe, and a page must not.
    fn numbers(&self) -> Option<Numbers> {
        (self.0.len() <= 4).then(Numbers::default)
    }

    fn relocate(&mut self, _: u64, _: Numbers) {}
}
