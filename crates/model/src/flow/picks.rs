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
    /// The `columns` are only the input of a function without a plan, which may do anything with them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_partial: bool,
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
    /// The constant that is added to it. For a bound, that is once the row's own value stands alone.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub offset: i64,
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
    /// It says whether this column matches in that way.
    Tested(String, Match),
    /// Its row was kept for such a match.
    Filtered(String, Match),
    /// It is the difference between this column and another value.
    Distance(String),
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
    /// It says whether its own row is the picked one.
    Mark,
    /// It is least in the picked row.
    Rank,
    /// It ends its row's period, so the picked row's is null or the greatest.
    End,
    /// Only one value tells the picked row, as a distance of 0 does.
    Blank,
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
    /// It equals a constant, or is null.
    Constant,
    BelowConstant,
    AboveConstant,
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
            Self::Constant => matches!(pick, Pick::Mark | Pick::Rank | Pick::End | Pick::Blank),
            Self::BelowConstant => matches!(pick, Pick::Mark | Pick::Rank),
            Self::AboveConstant => matches!(pick, Pick::Mark | Pick::End),
            Self::Unknown => pick != Pick::Summary,
        }
    }

    /// Whether it can follow a pick that a value has come from in this `way`.
    pub fn may_follow(self, way: &Way) -> bool {
        let is_bound = self.is_bound();
        match way {
            Way::Copied(_) => true,
            Way::Computed(_) => !is_bound && self != Self::AboveConstant,
            Way::Tested(..) => !is_bound,
            Way::Filtered(..) => self.follows(Pick::Other),
            Way::Distance(_) => self == Self::Constant,
            Way::Picked(pick) => self.follows(*pick),
        }
    }

    pub fn is_by_a_constant(self) -> bool {
        matches!(self, Self::Constant | Self::BelowConstant | Self::AboveConstant)
    }

    /// Whether it still follows a pick with this `offset`. Any other bound is a rolling window.
    pub fn is_exact(self, offset: i64) -> bool {
        offset == 0 || !self.is_bound()
    }

    fn is_bound(self) -> bool {
        matches!(self, Self::AtLeast | Self::AtMost)
    }
}

fn is_zero<T: Default + PartialEq>(number: &T) -> bool {
    *number == T::default()
}

impl Picks {
    #[must_use]
    pub fn and(mut self, other: Self) -> Self {
        self.matched.extend(other.matched);
        for (name, leads) in other.columns {
            self.columns.entry(name).or_default().extend(leads);
        }
        let is_partial = self.is_partial || other.is_partial;
        Self { filters: &self.filters & &other.filters, is_partial, ..self }
    }

    /// With only the filters that are read `whole`, and the `wanted` leads of its columns.
    #[must_use]
    pub fn only(&self, whole: impl Fn(&str) -> bool, wanted: impl Fn(&str, &Lead) -> bool) -> Self {
        let mut kept = self.clone();
        kept.filters.retain(|it| whole(it));
        kept.columns.retain(|name, leads| {
            leads.retain(|it| wanted(name, it));
            !leads.is_empty()
        });
        kept
    }
}
