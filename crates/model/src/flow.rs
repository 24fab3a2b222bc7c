//! What a function's rows and columns are made from, as its plan shows.

pub mod proof;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use self::proof::Proof;
use crate::TableId;
use crate::schema::Column;
use crate::table::TablePin;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Flow {
    /// What gives it rows, or decides which of them stay.
    pub rows: BTreeSet<Origin>,
    /// What can only make a row come more than once, as the right side of a `LEFT JOIN` does.
    pub repeats: BTreeSet<Origin>,
    pub columns: BTreeMap<String, ColumnFlow>,
    /// The sources whose rows its own are, for each arm of a union. An inner join's are of both sides,
    /// and a `LEFT JOIN`'s of one. It is empty if that is not known.
    pub bases: BTreeSet<BTreeSet<usize>>,
    /// For a Python function, the bases of its `SOURCE`. They show which chain it is meant to have, but are no
    /// proof of what it returns.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub query_bases: BTreeSet<BTreeSet<usize>>,
    /// The pairs of sources whose rows come together in a join, a group, a window or a limit. A source may
    /// meet itself.
    #[serde(default)]
    pub meetings: Box<[(usize, usize)]>,
    /// It is known that further input takes none of its rows away, though it may change their totals.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub only_grows: bool,
    /// None if it has no plan.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Box<Proof>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ColumnFlow {
    pub from: BTreeSet<Origin>,
    /// What gives it no values, but has a say in them: the keys of a join, or what repeats a total's rows.
    pub keyed_by: BTreeSet<Origin>,
    #[serde(default, skip_serializing_if = "Drift::is_unknown")]
    pub drift: Drift,
}

/// What further input can do to a row and one of its values. One that is made from several has the greatest.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Drift {
    /// Both stay, as the block of a running sum does.
    Fixed,
    /// Only earlier blocks can change either, as they can the block of a first sighting.
    Falls,
    /// The row may go, or the value change.
    #[default]
    Unknown,
    /// It is a total, or a total chooses its row, as for a key's latest.
    Moves,
}

impl Drift {
    pub fn is_unknown(&self) -> bool {
        *self == Self::Unknown
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Origin {
    /// Its place among the run's sources.
    pub source: usize,
    pub part: Part,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Part {
    /// Which rows it has.
    Rows,
    /// How often it has each.
    Repeats,
    Column(String),
    Any,
}

impl Flow {
    pub fn or_unknown(known: Option<&Self>, columns: &[Column], sources: usize) -> Self {
        known.cloned().unwrap_or_else(|| Self::unknown(columns, sources))
    }

    /// Its [`bases`](Self::bases), or else one arm that any of its `sources` may have given.
    pub fn arms(&self, sources: usize) -> BTreeSet<BTreeSet<usize>> {
        if self.bases.is_empty() { [(0..sources).collect()].into() } else { self.bases.clone() }
    }

    /// The meetings after which nothing shows whose rows it returns: no column is of one source alone,
    /// or each has an arm of its own and may take the other's place there, as in an upsert.
    pub fn blends(&self, block_column: &str) -> Vec<(usize, usize)> {
        let columns = || self.columns.iter().filter(|it| it.0 != block_column).map(|it| &it.1.from);
        let is_base =
            |source| self.bases.is_empty() || self.bases.iter().any(|it| it.contains(&source));
        let gives_values =
            |source| columns().flatten().any(|it| it.source == source && !self.rows.contains(it));
        let is_blend = |&(a, b): &(usize, usize)| {
            let has_column_of = |count| {
                let feeds = |from: &BTreeSet<Origin>, source| {
                    usize::from(from.iter().any(|it| it.source == source))
                };
                columns().any(|from| feeds(from, a) + feeds(from, b) == count)
            };
            let has_arm =
                |own, other| self.bases.iter().any(|it| it.contains(own) && !it.contains(other));
            !has_column_of(1) && [a, b].into_iter().all(|it| is_base(it) || gives_values(it))
                || has_column_of(2) && has_arm(&a, &b) && has_arm(&b, &a)
        };
        self.meetings.iter().copied().filter(|it| it.0 != it.1 && is_blend(it)).collect()
    }

    /// The pairs of these `sources` whose rows are known never to meet. A source may be both of a pair.
    pub fn apart(flow: Option<&Self>, sources: &[TablePin]) -> Vec<[TableId; 2]> {
        let pairs = (0..sources.len()).flat_map(|b| (0..=b).map(move |a| (a, b)));
        let is_apart = |&(a, b): &(usize, usize)| {
            flow.is_some_and(|it| !it.meetings.contains(&(a, b)) && !it.meetings.contains(&(b, a)))
        };
        pairs.filter(is_apart).map(|(a, b)| [sources[a].id, sources[b].id]).collect()
    }

    pub fn drift(&self, column: &str) -> Drift {
        self.columns.get(column).map(|it| it.drift).unwrap_or_default()
    }

    /// For stages, which take rows out of their bundles. Only how they combine their sources still holds.
    #[must_use]
    pub fn across_bundles(self, columns: &[Column], sources: usize) -> Self {
        let meetings = self.meetings.clone();
        let mut flow = Self { meetings, ..Self::unknown(columns, sources) };
        flow.only_grows = self.only_grows;
        flow.proof.clone_from(&self.proof);
        for (name, column) in &mut flow.columns {
            column.drift = self.drift(name);
        }
        flow
    }

    /// Of a function that has no plan: anything may come from anywhere.
    pub fn unknown(columns: &[Column], sources: usize) -> Self {
        let all = || (0..sources).map(|source| Origin { source, part: Part::Any }).collect();
        let column = || ColumnFlow { from: all(), ..ColumnFlow::default() };
        Self {
            rows: all(),
            repeats: BTreeSet::new(),
            bases: BTreeSet::new(),
            query_bases: BTreeSet::new(),
            only_grows: false,
            proof: None,
            meetings: (0..sources).flat_map(|b| (0..=b).map(move |a| (a, b))).collect(),
            columns: columns.iter().map(|it| (it.name.clone(), column())).collect(),
        }
    }
}
