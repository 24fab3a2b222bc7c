//! Which records a page may hold, and what sets one apart from its neighbours.

use rebundle_model::job::Outcome;
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleId, RunId, TableId, UnixMillis};

use super::{Numbers, OpenPages, Paged, Shelf};
use crate::state::records::{Held, Jobs, Step, StepKind, files_of};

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
            StepKind::Columns | StepKind::Import => Some([self.at.0, 0, 0]),
            StepKind::Repair { .. } => None,
        }
    }

    fn relocate(&mut self, place: u64, [at, swapped, version]: Numbers) {
        (self.version, self.at) = (TableVersion(place), UnixMillis(at));
        if let StepKind::Swap { bundle, replaced } = &mut self.kind {
            *bundle = BundleId(swapped);
            replaced.iter_mut().for_each(|it| it.relocate(swapped, [version, 0, 0]));
        }
    }
}
