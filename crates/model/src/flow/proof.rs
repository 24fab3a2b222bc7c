//! What a plan proves that further blocks cannot change, given what is known of the tables that it reads.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Proof {
    /// None of its rows goes.
    pub rows: Claim,
    /// A row that stays keeps its value there.
    pub columns: BTreeMap<String, Claim>,
    /// The tables that only choose its rows, and give them no values.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub filters: BTreeSet<String>,
}

/// It holds if all of its premises do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Claim {
    /// It holds only against later blocks, as that of a running sum does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub looks_back: bool,
    pub premises: BTreeSet<Given>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Given {
    /// The function's name for it.
    pub table: String,
    pub stays: Stays,
}

/// What further blocks must leave as it is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stays {
    Rows,
    Column(String),
    /// The blocks that it has, which gain no rows either.
    Blocks,
    /// All that is read of it. That is never so for a table with blocks that is read whole.
    Everything,
}

impl Claim {
    pub fn given<'a>(tables: impl IntoIterator<Item = &'a String>, stays: Stays) -> Self {
        let premise = |table: &String| Given { table: table.clone(), stays: stays.clone() };
        Self { looks_back: false, premises: tables.into_iter().map(premise).collect() }
    }

    #[must_use]
    pub fn and(mut self, other: &Self) -> Self {
        self.looks_back |= other.looks_back;
        self.premises.extend(other.premises.iter().cloned());
        self
    }
}
