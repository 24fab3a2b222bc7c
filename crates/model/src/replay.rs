//! Replays: one job makes a bundle's rows by applying the functions of several runs in turn.
//!
//! Steps are oldest first, and a bundle goes through those that include it. Only the last one's
//! output is committed.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::job::DataFile;
use crate::plan::{Function, Splitting};
use crate::schema::Column;
use crate::table::{SourceFile, TablePin};
use crate::{BundleId, BundleSet, RunId, TableId, UnixMillis};

/// A step that fails on this many choices of its input is taken to fail on all.
const MAX_READINGS: usize = 16;

/// A replay as the catalog knows it. The scheduler has the functions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplayPlan {
    pub table: TableId,
    pub bundles: BundleSet,
    pub steps: Vec<PlannedStep>,
    pub mended: Mended,
}

/// What has taken the place of files that were read whole, by their keys.
pub type Mended = BTreeMap<String, Mend>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Mend {
    /// A bundle's first file stands for all of them.
    Repaired(Vec<DataFile>),
    SentAgain {
        bucket: String,
        key: String,
        etag: String,
    },
}

impl Mend {
    pub fn files_for(&self, old: &SourceFile) -> Vec<SourceFile> {
        match self.clone() {
            Self::Repaired(files) => files.iter().map(|it| it.as_source(&old.bucket)).collect(),
            Self::SentAgain { bucket, key, etag } => {
                vec![SourceFile { bucket, key, etag, ..old.clone() }]
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedStep {
    pub run: RunId,
    /// Which of its steps, if that run was itself a replay.
    pub step: usize,
    pub bundles: BundleSet,
    /// Those that the run was opened with.
    pub columns: Vec<Column>,
    /// By the tables that it read.
    pub sources: Vec<(TableId, Readable)>,
    /// What is left of the tables that it read whole, under their names then.
    pub whole: Vec<TablePin>,
    /// As in a [`ReplayStep`].
    pub until: Option<u64>,
}

/// The bundles in which `steps` would surely read the rows that their runs read.
pub fn exact_bundles(table: TableId, steps: &[PlannedStep]) -> BundleSet {
    steps.iter().fold(BundleSet::default(), |before, step| {
        let exact = step.sources.iter().fold(step.bundles.clone(), |all, (id, source)| {
            match *id == table {
                true => all.intersection(&source.exact.union(&before)),
                false => all.intersection(&source.exact),
            }
        });
        before.difference(&step.bundles).union(&exact)
    })
}

/// What can still be read in the place of a table that a run read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Readable {
    /// The files that repairs have made of rows which the run read, and no version lists. In block
    /// order.
    pub repaired: Vec<DataFile>,
    /// Those that surely have the rows which were read come first.
    pub versions: Vec<ReadableVersion>,
    /// Where one of them surely has those rows.
    pub exact: BundleSet,
    /// The block at which its arm of a union began, which may be inside the first file of a pruned import.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<u64>,
    /// The block at which its arm of a union ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub until: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReadableVersion {
    pub pin: TablePin,
    pub bundles: BundleSet,
}

impl Readable {
    pub fn bundles(&self) -> BundleSet {
        BundleSet::covering(self.versions.iter().flat_map(|it| it.bundles.ranges()).copied())
    }
}

/// One run's function, with all that its [`crate::plan::RunPlan`] fixed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplayStep {
    pub run: RunId,
    pub bundles: BundleSet,
    pub function: Function,
    pub lock: Option<String>,
    pub splitting: Splitting,
    /// In the function's order.
    pub sources: Vec<StepSource>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub whole: Vec<TablePin>,
    pub columns: Vec<Column>,
    pub block_column: String,
    pub submitted_at: UnixMillis,
    #[schema(value_type = Object)]
    pub task_timeout: Duration,
    /// The block inside its last bundle at which its sources were ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub until: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StepSource {
    /// The run's own. Each readable version has its name, and none but its columns.
    pub pin: TablePin,
    /// It is the run's own target, so the step before can make its rows.
    pub is_own: bool,
    pub readable: Readable,
}

/// What a step reads of one source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StepInput<'a> {
    pub pin: &'a TablePin,
    /// None for those that the pinned version lists.
    pub files: Option<&'a [DataFile]>,
}

impl ReplayStep {
    /// Each choice of its input, to be tried in turn until one can be read. `previous` is the
    /// output of the step before. Without that there may be none.
    pub fn readings<'a>(
        &'a self,
        bundle: BundleId,
        previous: Option<&'a [DataFile]>,
    ) -> Vec<Vec<StepInput<'a>>> {
        let each = self.sources.iter().map(|source| source.inputs(bundle, previous));
        each.multi_cartesian_product().take(MAX_READINGS).collect()
    }
}

impl StepSource {
    /// What a step that has no choice reads.
    pub fn read(mut self) -> TablePin {
        self.readable.versions.pop().map_or(self.pin, |it| it.pin)
    }

    fn inputs<'a>(
        &'a self,
        bundle: BundleId,
        previous: Option<&'a [DataFile]>,
    ) -> Vec<StepInput<'a>> {
        let written = |files| StepInput { pin: &self.pin, files: Some(files) };
        if let Some(files) = previous.filter(|_| self.is_own) {
            return vec![written(files)];
        }
        let Readable { repaired, versions, .. } = &self.readable;
        let before = |block| repaired.partition_point(|file| file.blocks.start < block);
        let repaired = &repaired[before(bundle.blocks().start)..before(bundle.blocks().end)];
        let listed = versions.iter().filter(|it| it.bundles.contains(bundle));
        let listed = listed.map(|it| StepInput { pin: &it.pin, files: None });
        (!repaired.is_empty()).then(|| written(repaired)).into_iter().chain(listed).collect()
    }
}
