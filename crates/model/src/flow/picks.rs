//! A total may *pick* a value from one of its rows, as it does a key's latest hash. Rows that are chosen
//! by such a value follow it from block to block.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Picks {
    /// What a function's rows have to match.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub matched: BTreeSet<Matched>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub columns: BTreeMap<String, BTreeSet<Lead>>,
    /// The tables that only choose its rows, and give them no values.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub filters: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Matched {
    pub lead: Lead,
    pub by: Match,
}

/// A table that a value comes from, under the function's name for it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Lead {
    pub table: String,
    pub way: Way,
    /// It is from none of its blocks that lie beyond the end of one of these.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub within: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Way {
    /// From this column.
    Copied(String),
    Computed(String),
    /// It says whether this column equals another.
    Tested(String),
    /// Its row was kept for a constant in this column.
    Filtered(String),
    Picked(Pick),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Pick {
    Greatest,
    Least,
    Other,
    /// It is of a first row, so only earlier blocks can change it.
    Earliest,
    /// It says whether its own row is the picked one, as a rank does.
    Mark,
    /// It is of all rows, yet may equal that of the latest, as a count does a serial number.
    Summary,
}

/// How a row's value has to compare with another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Match {
    Equal,
    AtLeast,
    AtMost,
    /// It is compared with a constant.
    Constant,
    /// The function has no plan, or the match is by way of another row.
    Unknown,
}

impl Match {
    /// Whether that leaves just the rows that were picked. Any other bound is a plain filter.
    pub fn follows(self, pick: Pick) -> bool {
        match self {
            Self::Equal => true,
            Self::AtLeast => pick == Pick::Greatest,
            Self::AtMost => matches!(pick, Pick::Least | Pick::Earliest),
            Self::Constant => pick == Pick::Mark,
            Self::Unknown => pick != Pick::Summary,
        }
    }
}

impl Picks {
    #[must_use]
    pub fn and(mut self, other: Self) -> Self {
        self.matched.extend(other.matched);
        for (name, leads) in other.columns {
            self.columns.entry(name).or_default().extend(leads);
        }
        Self { filters: &self.filters & &other.filters, ..self }
    }

    /// Without the values of other tables than these.
    #[must_use]
    pub fn only_of(&self, is_wanted: impl Fn(&str) -> bool) -> Self {
        let mut kept = self.clone();
        kept.filters.retain(|it| is_wanted(it));
        kept.columns.retain(|_, leads| {
            leads.retain(|it| is_wanted(&it.table));
            !leads.is_empty()
        });
        kept
    }
}
