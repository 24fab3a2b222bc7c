//! Digests of rows, by which a rerun finds the bundles that it has not changed.
//!
//! `rebundle-digest` computes them. Under one key, equal digests mean equal rows.

use std::fmt;
use std::iter::Sum;
use std::ops::Add;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::layout::Digest;

/// Stands for some rows, with their columns' names and types. The digest of several parts together
/// is the sum of theirs, however they were cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RowDigest {
    pub rows: u64,
    pub sum: Digest,
}

impl RowDigest {
    pub const EMPTY: Self = Self { rows: 0, sum: Digest(0) };
}

impl Add for RowDigest {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { rows: self.rows + other.rows, sum: Digest(self.sum.0.wrapping_add(other.sum.0)) }
    }
}

impl Sum for RowDigest {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::EMPTY, Add::add)
    }
}

/// How a rerun finds the bundles that it leaves unchanged. `journal/unchanged-bundles.md` compares
/// them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Comparing {
    /// As [`Self::WriteFirst`], and as [`Self::DigestFirst`] while the run changes few bundles.
    #[default]
    Learn,
    /// Uploads every bundle, and drops the upload where the rows are equal.
    WriteFirst,
    /// Only digests each bundle, and computes it again where the rows differ.
    DigestFirst,
    /// Makes no digests, and rewrites every bundle.
    Off,
}

/// A cluster's secret, drawn once. Without it nobody can choose rows whose digests are equal.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DigestKey(pub Digest);

impl fmt::Debug for DigestKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("DigestKey(..)")
    }
}
