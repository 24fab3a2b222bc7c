//! What a target's bundles hold, and the undo log of what they held before.

use rebundle_model::digest::RowDigest;
use rebundle_model::job::DataFile;
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleId, JobId, RunId, RunSeq, UnixMillis};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::state::remakes::Remade;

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
    /// The number of that run, if it is a remake.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub same_since_remake: Option<RunSeq>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub remade: Option<Remade>,
}

impl Held {
    /// The run whose function made the rows, or the rollback that left none.
    pub fn maker(&self) -> &RunId {
        &self.content.as_ref().map_or(&self.job, Content::made_by).run
    }
}

impl Content {
    /// New rows, in the files that this job staged.
    pub fn staged(staged_by: JobId, files: Vec<DataFile>, digest: Option<RowDigest>) -> Self {
        let (kept_by, same_since, same_since_remake, remade) = Default::default();
        Self { staged_by, files, kept_by, digest, same_since, same_since_remake, remade }
    }

    /// The job whose function last made these rows.
    pub fn made_by(&self) -> &JobId {
        self.kept_by.as_ref().unwrap_or(&self.staged_by)
    }

    /// In each file, from its first row to its last.
    pub(crate) fn blocks(&self) -> rebundle_model::BlockSet {
        self.files.iter().map(|it| it.blocks).collect()
    }

    /// The run that last changed the rows.
    pub fn changed_by(&self) -> &RunId {
        self.same_since.as_ref().unwrap_or(&self.made_by().run)
    }

    /// The number of that run, if it is a remake.
    pub fn changed_by_remake(&self) -> Option<RunSeq> {
        match self.same_since {
            Some(_) => self.same_since_remake,
            None => self.remade.as_ref().map(|it| it.by),
        }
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
