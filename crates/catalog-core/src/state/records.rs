//! What the catalog keeps in the store.

use rebundle_model::catalog_link::{Opened, RequestId, RowCount};
use rebundle_model::census::Census;
use rebundle_model::chains::BundleChains;
use rebundle_model::digest::{DigestKey, RowDigest};
use rebundle_model::job::{DataFile, Manifest, Outcome};
use rebundle_model::layout::Digest;
use rebundle_model::schema::{Column, Columns, SourceColumn};
use rebundle_model::table::{TablePin, TableVersion};
use rebundle_model::{
    BundleId, BundleSet, JobId, Problem, ProblemKind, RunId, RunSeq, TableId, TableName,
    UnixMillis, UserName, layout, stored_records,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::commands::faults::FaultsRecord;
use crate::commands::reservations::{Reservation, Reserved, UnorderedRun};

use crate::commands::restore::LoggedEdit;
use crate::lineage::inputs::Marks;
use crate::lineage::stale::Inherited;
use crate::lineage::writers::{Application, Writer};
use crate::state::censuses::{Stamps, Uncounted};
use crate::state::chains::ChainIndex;
use crate::state::listings::{Page, PageRef, PageUse};
use crate::state::provenance::{Holes, Provenance};

use crate::state::summaries::RangeSummary;

stored_records![
    Application,
    BundleSet,
    BundleChains,
    Census,
    ChainIndex,
    DigestKey,
    FaultsRecord,
    FinishedRun,
    Held,
    Holes,
    Inherited,
    Jobs,
    LoggedEdit,
    Marks,
    Offer,
    Page,
    PageRef,
    PageUse,
    Progress,
    Provenance,
    RangeSummary,
    Refusal,
    Reserved,
    Run,
    RunId,
    RunSeq,
    Stamps,
    Step,
    String,
    Sweep,
    Table,
    TableId,
    Uncounted,
    UnixMillis,
    UnorderedRun,
    Upload,
    Use,
    Vec<Reservation>,
    Writer,
    u64,
];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Table {
    pub id: TableId,
    pub name: TableName,
    pub kind: TableKind,
    /// False while its files have yet to be read for the kinds of its text columns.
    #[serde(default)]
    pub has_kinds: bool,
    pub block_column: String,
    pub version: TableVersion,
    pub changed_at: UnixMillis,
    /// The oldest version that can still be read. Each later one has its [`Step`].
    pub oldest: TableVersion,
    pub totals: Totals,
    /// Set once the table has lost its name. Its files stay for the retention time.
    pub retired: Option<Retired>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TableKind {
    Imported(Vec<SourceColumn>),
    Target(Target),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Target {
    /// Oldest first, and never empty. Each has all columns of the first.
    pub schemas: Vec<Schema>,
    /// Counts those that runs have reserved, which no schema may have.
    pub last_field_id: i32,
    pub newest_run: RunId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Schema {
    pub since: TableVersion,
    pub columns: Vec<Column>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Totals {
    pub bundles: u64,
    pub files: u64,
    pub rows: u64,
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Retired {
    pub at: UnixMillis,
    /// The newest run of the table that was published over this one. None after a drop.
    pub successor: Option<RunId>,
}

impl Table {
    pub fn pin(&self) -> TablePin {
        let columns = match &self.kind {
            TableKind::Imported(columns) => Columns::Imported(columns.clone()),
            TableKind::Target(target) => Columns::Target(target.columns().to_vec()),
        };
        TablePin {
            name: self.name.clone(),
            id: self.id,
            version: self.version,
            columns,
            block_column: self.block_column.clone(),
        }
    }

    pub fn retains(&self, version: TableVersion) -> bool {
        (self.oldest..=self.version).contains(&version)
    }
}

impl Target {
    pub fn columns(&self) -> &[Column] {
        &self.schemas.last().expect("a target has a schema").columns
    }
}

/// One bundle of a target, and the job that last swapped it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Held {
    pub job: JobId,
    pub seq: RunSeq,
    /// The table version that the swap made.
    pub version: TableVersion,
    /// None once a rollback has made the bundle absent. The record stays, to fence older runs.
    pub content: Option<Content>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Content {
    /// The job whose prefix holds the files. After a rollback it is not the holder.
    pub staged_by: JobId,
    pub files: Vec<DataFile>,
    /// The later job that made the same rows, and so kept these files.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_by: Option<JobId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub digest: Option<RowDigest>,
    /// An earlier run that made the same rows, which the bundle has had ever since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub same_since: Option<RunId>,
}

impl Held {
    /// The run whose function made the rows, or the rollback that left none.
    pub fn maker(&self) -> &RunId {
        &self.content.as_ref().map_or(&self.job, Content::made_by).run
    }
}

impl Content {
    /// The job whose function last made these rows.
    pub fn made_by(&self) -> &JobId {
        self.kept_by.as_ref().unwrap_or(&self.staged_by)
    }

    /// The run that last changed the rows.
    pub fn changed_by(&self) -> &RunId {
        self.same_since.as_ref().unwrap_or(&self.made_by().run)
    }

    pub fn digest(&self) -> Option<RowDigest> {
        self.digest.or(self.files.is_empty().then_some(RowDigest::EMPTY))
    }

    pub fn rows(&self) -> u64 {
        self.files.iter().map(|file| file.rows).sum()
    }

    pub fn bytes(&self) -> u64 {
        self.files.iter().map(|file| file.bytes).sum()
    }
}

/// A bundle with no content has none.
pub(crate) fn files_of(content: Option<&Content>) -> &[DataFile] {
    content.map_or(&[], |content| &content.files)
}

/// One entry in a table's undo log: how a version differs from the one before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Step {
    pub version: TableVersion,
    pub at: UnixMillis,
    pub kind: StepKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StepKind {
    Swap {
        bundle: BundleId,
        replaced: Option<Held>,
    },
    /// Only files changed. No later version lists those that this job staged.
    Repair {
        files_of: JobId,
        /// None if the bundle had other rows by then.
        replaced: Option<Held>,
    },
    /// Only the columns changed.
    #[serde(rename = "added_columns")]
    Columns,
    Import,
}

/// An opened run. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Run {
    pub submit: RequestId,
    pub opened: Opened,
    pub user: UserName,
    pub digest: String,
    pub bundles: BundleSet,
    pub sources: Vec<TableId>,
    /// The run that a rollback undoes, or that a restore goes back to.
    pub rolls_back: Option<(RunId, RunSeq)>,
    /// The run whose files a repair replaces. A repair is in no table's history.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repairs: Option<RunId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    /// Bundles that are committed or superseded.
    pub settled: u64,
    /// The table version that the run's first swap made.
    pub first_swap: Option<TableVersion>,
    pub closed: bool,
    /// None for a run that may shrink its table. One that format 2 opened gets it at its release.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guard: Option<Guard>,
    /// For a repair that is in its table's history, the version in which its bundles were as it expected.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repairs: Option<TableVersion>,
}

/// What a run without `allow_shrink` is held to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Guard {
    /// The rows that it had made at its release, in bundles that no newer run held.
    pub promised: u64,
    /// What its swaps have replaced and put in.
    pub swapped: RowCount,
}

/// Why a run was not opened.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Refusal {
    kind: ProblemKind,
    message: String,
    hint: Option<String>,
}

impl From<Problem> for Refusal {
    fn from(Problem { kind, message, hint }: Problem) -> Self {
        Self { kind, message, hint }
    }
}

impl From<Refusal> for Problem {
    fn from(Refusal { kind, message, hint }: Refusal) -> Self {
        Self { kind, message, hint }
    }
}

/// Says that an unclosed run writes or reads a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Use {
    pub run: RunId,
    /// This version, and so every later one, must not expire.
    pub pins: Option<TableVersion>,
}

/// The table as it stood when a run that changed it settled its last bundle, or was closed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FinishedRun {
    pub run: RunId,
    pub version: TableVersion,
    pub at: UnixMillis,
}

/// The recorded jobs of one run and bundle. They are never forgotten.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Jobs {
    pub bundle: BundleId,
    /// By generation. All but the last have failed.
    pub generations: Vec<Job>,
    /// How many current partitions and retained steps hold the files that the last one staged.
    /// Only an existing reference can be copied, so zero is final.
    pub references: u32,
    /// The files that those references hold instead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replacement: Option<Replacement>,
    /// Nothing holds its own files any more, whatever `references` says.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_released: bool,
    /// What reading those files has shown.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub read_digest: Option<RowDigest>,
}

impl Jobs {
    pub(crate) fn none(bundle: BundleId) -> Self {
        let (generations, references, replacement, is_released, read_digest) = Default::default();
        Self { bundle, generations, references, replacement, is_released, read_digest }
    }

    /// Each that is known of the last one's rows.
    pub(crate) fn digests(&self) -> impl Iterator<Item = RowDigest> {
        let own = self.generations.last().and_then(|job| job.manifest.digest());
        [self.read_digest, self.replacement.as_ref().map(|it| it.digest), own].into_iter().flatten()
    }
}

/// The files that a repair's job has made of another job's rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Replacement {
    pub job: JobId,
    pub files: Vec<DataFile>,
    /// The rows may be in another order.
    pub digest: RowDigest,
}

impl Replacement {
    pub(crate) fn apply_to(&self, content: Content) -> Content {
        Content { files: self.files.clone(), digest: Some(self.digest), ..content }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Job {
    pub manifest: Manifest,
    pub outcome: Outcome,
    /// What a [`Manifest::Restore`] put back, or a [`Manifest::Unchanged`] kept.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub restored: Vec<DataFile>,
    /// The job that staged what a [`Manifest::Unchanged`] kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_from: Option<JobId>,
    /// As in the [`Content`] that a function's job committed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub same_since: Option<RunId>,
}

/// Where one job stands, by its run's records.
pub(crate) enum Standing<'a> {
    Recorded(&'a Job),
    Open,
    Abandoned,
    /// No such job has been opened, for this reason.
    Unknown(String),
}

impl Run {
    /// Whether it is an update, a rollback or a restore. Any other run replaces rows whole.
    pub(crate) fn builds_on_target(&self) -> bool {
        self.repairs.is_none() && self.sources.contains(&self.opened.table)
    }

    pub(crate) fn standing<'a>(
        &self,
        progress: &Progress,
        jobs: Option<&'a Jobs>,
        job: &JobId,
    ) -> Standing<'a> {
        if !self.bundles.contains(job.bundle) {
            let blocks = job.bundle.blocks();
            return Standing::Unknown(format!("run `{}` leaves out blocks {blocks}", job.run));
        }
        let recorded = jobs.map_or(&[][..], |jobs| &jobs.generations);
        if let Some(recorded) = recorded.get(usize::from(job.generation)) {
            return Standing::Recorded(recorded);
        }
        // A successor that could start before its predecessor has failed could race it.
        let is_next = usize::from(job.generation) == recorded.len()
            && recorded.last().is_none_or(|last| last.outcome.allows_successor());
        if !is_next {
            Standing::Unknown(format!("the generation before job {job} has not failed"))
        } else if job.generation >= rebundle_model::job::MAX_GENERATIONS {
            Standing::Unknown(format!("job {job} is past the last generation"))
        } else if progress.closed {
            Standing::Abandoned
        } else {
            Standing::Open
        }
    }
}

/// A local file that `import` has uploaded, or may be uploading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Upload {
    /// Part of its key.
    pub serial: u64,
    /// One for its [`Offer`], and one for each page that lists it. At zero the record goes.
    pub references: u64,
}

/// Holds an [`Upload`] until the import that asked where to put it has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Offer {
    pub table: TableName,
    pub digest: Digest,
    pub at: UnixMillis,
}

/// A part of the data bucket that may hold garbage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Area {
    Run(TableId, RunId),
    Listings(TableId),
    Table(TableId),
    Uploads(TableName),
}

impl Area {
    /// Each of its keys starts with one of these. A run's are not whole path segments.
    pub fn prefixes(&self) -> Vec<String> {
        match self {
            Self::Run(table, run) => {
                layout::data_folders(*table).map(|folder| format!("{folder}/{run}.")).collect()
            }
            Self::Listings(_) | Self::Table(_) | Self::Uploads(_) => vec![self.prefix()],
        }
    }

    /// The one that is in no shard, which also names its record.
    pub(crate) fn prefix(&self) -> String {
        match self {
            Self::Run(table, run) => format!("{}/data/{run}.", layout::table(*table)),
            Self::Listings(table) => format!("{}/", layout::listings(*table)),
            Self::Table(table) => format!("{}/", layout::table(*table)),
            Self::Uploads(table) => format!("{}/", layout::uploads(table)),
        }
    }
}

/// When an area is next looked at.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Sweep {
    pub area: Area,
    pub due: UnixMillis,
    /// Sweeps since anything last happened there.
    pub round: u32,
}
