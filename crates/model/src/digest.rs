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
    /// Counts their order too, if their function may mean one.
    pub sum: Digest,
    /// Never counts their order. Earlier releases did not record it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unordered: Option<Digest>,
}

impl RowDigest {
    pub const EMPTY: Self = Self::of_unordered(0, Digest(0));

    /// For rows whose order does not count.
    pub const fn of_unordered(rows: u64, sum: Digest) -> Self {
        Self { rows, sum, unordered: Some(sum) }
    }

    /// Whether the rows are the same, and so is their order where that counts.
    pub fn is_identical(self, other: Self) -> bool {
        (self.rows, self.sum) == (other.rows, other.sum)
    }

    /// Whether the rows are known to be the same, in any order.
    pub fn has_same_rows(self, other: Self) -> bool {
        let in_any_order = |it: Self| (it.rows, it.unordered.unwrap_or(it.sum));
        self.is_identical(other) || in_any_order(self) == in_any_order(other)
    }
}

impl Add for RowDigest {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let add = |(a, b): (Digest, Digest)| Digest(a.0.wrapping_add(b.0));
        Self {
            rows: self.rows + other.rows,
            sum: add((self.sum, other.sum)),
            unordered: self.unordered.zip(other.unordered).map(add),
        }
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
}

/// A cluster's secret, drawn once. Without it nobody can choose rows whose digests are equal.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DigestKey(pub Digest);

impl fmt::Debug for DigestKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("DigestKey(..)")
    }
}
