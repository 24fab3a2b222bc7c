//! The recorded jobs of a run.

use rebundle_model::digest::RowDigest;
use rebundle_model::job::{DataFile, Manifest, Outcome};
use rebundle_model::{BundleId, JobId, RunId, RunSeq};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::state::records::Content;
use crate::state::remakes::Remade;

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

    pub(crate) fn is_settled(&self) -> bool {
        let last = self.generations.last().map(|job| &job.outcome);
        matches!(last, Some(Outcome::Committed { .. } | Outcome::Superseded { .. }))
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
    /// These three are as in the [`Content`] that a function's job committed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub same_since: Option<RunId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub same_since_remake: Option<RunSeq>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub remade: Option<Remade>,
}

/// Where one job stands, by its run's records.
pub(crate) enum Standing<'a> {
    Recorded(&'a Job),
    Open,
    Abandoned,
    /// No such job has been opened, for this reason.
    Unknown(String),
}
