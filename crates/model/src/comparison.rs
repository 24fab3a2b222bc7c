//! A diff as the nodes pass it on. Each pair is the old side and then the new one.

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::BundleId;
use crate::api::diff::Sample;
use crate::table::{SourceFile, TablePin};

/// From one snapshot of the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiffPlan {
    pub tables: [TablePin; 2],
    /// How many bundles are known to be equal.
    pub skipped: u64,
    /// The others, in block order.
    pub bundles: Vec<Sides>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sides {
    pub bundle: BundleId,
    pub files: [Vec<SourceFile>; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ComparisonId(pub Uuid);

/// One bundle, for one slot. It writes nothing, so it may be repeated anywhere.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Comparison {
    pub id: ComparisonId,
    pub tables: [TablePin; 2],
    pub sides: Sides,
    /// The most sample rows to return.
    pub samples: [usize; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Difference {
    /// The rows that the other side lacks.
    pub rows: [u64; 2],
    pub columns: Vec<String>,
    pub samples: Vec<Sample>,
}
