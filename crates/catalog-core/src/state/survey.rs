//! What a run's open found of its imports, so that each commit can judge its bundle from a few records.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::{BlockRange, BundleSet, TableId, TableName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::state::censuses::Stamps;

/// It is left empty where no rows could need it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Survey {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lags: Vec<Lag>,
    /// Of the imports that are read whole, those whose files vouch for every bundle.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub vouched: BTreeSet<TableId>,
    /// From an import behind a derived source to the one that is declared to replace it, unless the source still reads it.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub replacers: BTreeMap<TableId, TableId>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub short_exports: Vec<ShortExport>,
    /// The run's bundles in which each import was not complete after all, as its last resume found.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub refuted: BTreeMap<TableId, BundleSet>,
}

/// An `import` that may be a second export `of` another, and has fewer rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShortExport {
    pub import: TableId,
    pub of: TableId,
    /// In the first bundle that has such blocks, from the first of them to the last.
    pub blocks: BlockRange,
}

/// A derived `source` may give fewer rows of an `import` than that has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Lag {
    pub source: TableId,
    pub source_name: TableName,
    pub import: TableId,
    /// Each of the run's bundles rests on all of the import's.
    pub is_whole: bool,
    /// Those of the import's bundles.
    pub bundles: BundleSet,
    /// What the source has of them.
    pub stamps: Stamps,
    /// What the import, or the one that replaces it, had of them at the open. None if it had been purged.
    pub present: Option<(TableId, Stamps)>,
    /// A refresh of the source would read that one.
    pub is_followed: bool,
    /// The run's bundles in which the import is not complete, since it has gained rows.
    pub outdated: BundleSet,
}

impl Survey {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}
