//! The inputs that a published table takes over from the one that it replaces.

use rebundle_model::{BundleId, BundleSet, TableId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::state::marks::{self, Input, MarkMap, Marks};

/// Some bundles, and one of the tables that they were made from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Dependence {
    pub(crate) bundles: BundleSet,
    pub(crate) input: Input,
    /// Each bundle was made from all of that table.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_whole: bool,
}

/// What a published table keeps of one that it was made from, and whose name it took.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Inherited {
    pub(crate) table: TableId,
    /// As they were in the end.
    pub(crate) marks: Marks,
    pub(crate) inputs: Vec<Dependence>,
    /// This is not that table, but one through which it was made from it, and still its source.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_between: bool,
}

impl Dependence {
    #[must_use]
    pub(crate) fn within(&self, bundles: &BundleSet) -> Self {
        Self { bundles: self.bundles.intersection(bundles), ..self.clone() }
    }

    /// Those that were read for its bundles.
    pub(crate) fn marks(&self) -> MarkMap {
        marks::within(&self.input.marks.map(), &self.bundles)
    }

    /// Those of its bundles whose input no longer has the marks that were read.
    pub(crate) fn changed(&self, now: &MarkMap) -> BundleSet {
        if self.is_whole {
            let is_same = *now == self.input.marks.map();
            return if is_same { BundleSet::default() } else { self.bundles.clone() };
        }
        let differs =
            |it: &BundleId| now.get(&it.first_block()).copied() != self.input.mark_of(*it);
        self.bundles.iter().filter(differs).collect()
    }
}
