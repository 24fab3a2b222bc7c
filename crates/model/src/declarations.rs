//! What users have said of an import, where its files cannot show it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::chains::ChainName;
use crate::{TableId, TableName};

/// All that has been declared of one import. It holds for every version, also for later ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Declarations {
    /// Its files have every row of the blocks that they cover.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub complete: bool,
    /// It counts as the same import as each of these.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub replaces: BTreeMap<TableId, TableName>,
    /// The columns that describe the extraction, and not the chain.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub stamps: BTreeSet<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub chain: Option<ChainName>,
    /// The blocks before this one were pruned, and not retracted.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keep_from: Option<u64>,
    /// The columns of text whose digits are decimal.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub decimal: BTreeSet<String>,
    /// Its unverified files have the bytes that they were imported with.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub intact: bool,
}

impl Declarations {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// Adds to an import's [`Declarations`]. What it leaves out stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Declare {
    /// Its files, present and future, have every row of the blocks that they cover.
    pub complete: bool,
    /// It is complete, and takes the place of the imports that have or had this name.
    pub replaces: Option<TableName>,
    /// Its sender may not write that name, so only the tables that follow this import go by it.
    #[serde(skip)]
    pub replaces_anothers: bool,
    /// The columns that describe the extraction, and so may differ in a later version.
    pub stamps: Vec<String>,
    /// The ID of the chain that it is of, where its files give none.
    pub chain: Option<String>,
    /// Prune the blocks before this multiple of 1,000. Tables keep what they made from them.
    pub keep_from: Option<u64>,
    /// The columns of text whose digits are decimal.
    pub decimal: Vec<String>,
    /// Its unverified files have the bytes that they were imported with, so runs may read them.
    pub intact: bool,
}
