//! Which chain, and which fork of it, an import's blocks are of.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::num::NonZeroU64;
use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use itertools::{Itertools, izip};
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};
use utoipa::ToSchema;

use crate::census::Reads;
use crate::flow::Flow;
use crate::table::TableVersion;
use crate::{
    BUNDLE_BLOCKS, BlockRange, BlockSet, BundleId, BundleSet, Problem, TableId, TableName,
    list_ranges,
};

/// 32 bits of a block's hash. 0 stands for none.
pub type Fingerprint = u32;
/// One for each block of a bundle.
pub type Fingerprints = [Fingerprint; BUNDLE_BLOCKS as usize];

/// What a column or a folder calls a chain. It is empty if none does.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema,
)]
pub struct ChainName(pub String);

impl ChainName {
    /// An ID becomes decimal, from any spelling: `0x2105`, `8453.0` or `eip155:8453`.
    pub fn new(text: &str) -> Self {
        let text = text.trim().to_lowercase();
        let id = text.trim_start_matches("eip155:");
        let id = match (id.strip_prefix("0x").or(id.strip_prefix("\\x")), id.split_once('.')) {
            (Some(digits), _) => u64::from_str_radix(digits, 16),
            (None, Some((whole, zeros))) if zeros.bytes().all(|it| it == b'0') => whole.parse(),
            (None, _) => id.parse(),
        };
        Self(id.map_or(text, |it| it.to_string()))
    }

    pub fn is_given(&self) -> bool {
        !self.0.is_empty()
    }

    /// Old transactions have 0 for none.
    pub fn names_one(&self) -> bool {
        self.is_given() && self.0 != "0"
    }

    pub fn is_id(&self) -> bool {
        self.0.parse::<NonZeroU64>().is_ok()
    }

    /// One chain has many names, but only one number.
    pub fn has_other_id_than(&self, other: &Self) -> bool {
        let [own, other] = [self, other].map(|it| it.0.parse::<NonZeroU64>().ok());
        own.zip(other).is_some_and(|(own, other)| own != other)
    }
}

/// The fingerprints of one bundle. Each run of blocks that have one begins with its place and its
/// length, in 16 bits each. So a full bundle takes 4 KB, and a lone block 8 bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, SerializeDisplay, DeserializeFromStr, ToSchema)]
#[schema(value_type = String)]
pub struct BlockHashes(Box<[u8]>);

impl BlockHashes {
    pub fn pack(fingerprints: &Fingerprints) -> Self {
        let (mut words, mut place) = (Vec::new(), 0);
        for run in fingerprints.split(|it| *it == 0) {
            if !run.is_empty() {
                words.push((place << 16 | run.len()) as u32);
                words.extend(run);
            }
            place += run.len() + 1;
        }
        Self(words.into_iter().flat_map(u32::to_le_bytes).collect())
    }

    pub fn unpack(&self) -> Fingerprints {
        let mut words = self.0.as_chunks().0.iter().map(|it| u32::from_le_bytes(*it));
        let mut all = [0; _];
        while let Some(run) = words.next() {
            let blocks = all.iter_mut().skip((run >> 16) as usize).take((run & 0xffff) as usize);
            blocks.zip(words.by_ref()).for_each(|(block, word)| *block = word);
        }
        all
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl fmt::Display for BlockHashes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&BASE64_STANDARD.encode(&self.0))
    }
}

impl FromStr for BlockHashes {
    type Err = base64::DecodeError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(Self(BASE64_STANDARD.decode(text)?.into()))
    }
}

/// Each chain that has rows in one bundle of an import, with the hashes that they give its blocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BundleChains(pub BTreeMap<ChainName, BlockHashes>);

impl BundleChains {
    /// The places of its blocks that have the same hash in `other`, for each chain that has them.
    pub fn confirmed_by(&self, other: &Self) -> Vec<usize> {
        let mut confirmed = [None; BUNDLE_BLOCKS as usize];
        for (chain, own) in &self.0 {
            let its = other.0.get(chain).map_or([0; _], BlockHashes::unpack);
            for (block, own, its) in izip!(&mut confirmed, own.unpack(), its).filter(|it| it.1 != 0)
            {
                *block = Some(own == its && block.unwrap_or(true));
            }
        }
        confirmed.into_iter().positions(|it| it == Some(true)).collect()
    }

    /// The places of its blocks that are on another fork in `other`, for each chain that has them. A
    /// block's hash covers its parent's, so one without a hash is forked if the last with one is.
    pub fn orphaned_by(&self, other: &Self) -> Vec<usize> {
        let mut orphaned = [None; BUNDLE_BLOCKS as usize];
        for (chain, own) in &self.0 {
            let its = other.0.get(chain).map_or([0; _], BlockHashes::unpack);
            let mut is_forked = false;
            for (block, own, its) in izip!(&mut orphaned, own.unpack(), its).filter(|it| it.1 != 0)
            {
                is_forked = if its == 0 { is_forked } else { own != its };
                *block = Some(is_forked && block.unwrap_or(true));
            }
        }
        orphaned.into_iter().positions(|it| it == Some(true)).collect()
    }
}

pub type ChainsByBundle = BTreeMap<BundleId, BundleChains>;

/// In one request for [`ImportHashes`].
pub const MAX_BUNDLES_OF_HASHES: u64 = 100;

/// The fingerprints of some blocks of an import, each after its block.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ImportHashes {
    pub version: TableVersion,
    #[schema(value_type = Vec<Vec<u64>>)]
    pub present: Vec<(u64, Fingerprint)>,
    /// Those that a reorg has taken, and that it does not have again.
    #[schema(value_type = Vec<Vec<u64>>)]
    pub retracted: Vec<(u64, Fingerprint)>,
    /// Those that took any of these blocks, oldest first.
    pub reorgs: Vec<TakenReorg>,
    /// The blocks that another import's reorg has put in doubt.
    pub doubted: BlockSet,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TakenReorg {
    /// The first block that it retracted.
    pub from: u64,
    /// What the import had from there on, in order. It may have some of them again.
    #[schema(value_type = Vec<Vec<u64>>)]
    pub hashes: Vec<(u64, Fingerprint)>,
}

/// Where two sets of a source's files part, in some blocks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Divergence {
    /// The first block in which they differ.
    pub first_change: Option<u64>,
    /// Those that could not be compared.
    pub unread: BlockSet,
}

impl Divergence {
    /// The first of these `blocks` that may differ, if it is of those that are `known`.
    pub fn same_until(&self, blocks: &BlockSet, known: &BlockSet) -> Option<u64> {
        let uncompared = blocks.difference(known).union(&self.unread).hull();
        uncompared.map(|it| it.start).into_iter().chain(self.first_change).min()
    }
}

/// Whose parent a column has the hash of, as far as the names of an import's columns show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ParentOf {
    /// It is beside the columns of a call or an uncle.
    Row,
    Unknown,
}

/// What a submit asks of the catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChainQuestion {
    pub reads: Reads,
    /// The tables with blocks that it reads whole.
    pub whole: Vec<(TableId, TableVersion)>,
    pub allow_other_chain: bool,
    /// None until it is known.
    pub flow: Option<Flow>,
    /// Once its plan is known, the pairs of tables whose rows never meet in it.
    pub apart: Option<Vec<[TableId; 2]>>,
}

/// Two tables whose rows come together in a query.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Meeting {
    pub tables: [MetTable; 2],
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct MetTable {
    pub id: TableId,
    pub version: TableVersion,
    /// The query reads none of its rows from this block on.
    pub end: u64,
}

/// The answer, unless it is that the run would replace another chain's rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainCheck {
    pub forks: Vec<Fork>,
    pub clearance: Clearance,
    /// Its plan may have the rows of two forks meet, or take no rows from one of two chains.
    pub needs_plan: bool,
}

/// What the check of a run's chains leaves for its open.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Clearance {
    /// Behind the rows that it was found free to replace. If its open finds others, the target has
    /// changed, and the run is checked again.
    pub censuses: Box<[u64]>,
    #[serde(default, skip_serializing_if = "ChainChanges::is_empty")]
    pub changes: ChainChanges,
    /// As the check found it. Each swap judges rows that have come since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub target: Option<(TableId, TableVersion)>,
}

impl Clearance {
    /// Before format 8, a run with `--allow-other-chain` had none.
    pub fn changes(cleared: Option<&Self>) -> ChainChanges {
        let allowed = || ChainChanges { is_allowed: true, ..ChainChanges::default() };
        cleared.map_or_else(allowed, |it| it.changes.clone())
    }
}

/// How the chains behind a table's rows would change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct ChainChanges {
    /// By `--allow-other-chain`.
    pub is_allowed: bool,
    /// Those to which a known chain comes, from which one goes, or in which an update may overwrite one.
    pub bundles: BundleSet,
    /// The imports that have only such chains, each with its own of those bundles. The option answers for no other.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub imports: BTreeMap<TableId, BundleSet>,
    /// The imports behind the rows that were judged.
    pub compared: BTreeSet<TableId>,
}

impl ChainChanges {
    pub fn concern(&self, import: TableId, bundle: BundleId) -> bool {
        self.imports.get(&import).is_some_and(|it| it.contains(bundle))
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// An import, and the table through which it is read. That may be the import itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputName {
    pub import: TableName,
    pub table: TableName,
}

impl fmt::Display for InputName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self { import, table } if import == table => write!(f, "`{import}`"),
            Self { import, table } => write!(f, "`{table}` (made from `{import}`)"),
        }
    }
}

/// Blocks in which two inputs are on different forks of one chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork {
    pub inputs: [InputName; 2],
    /// In each bundle, from the first such block to the last.
    pub blocks: BlockSet,
    pub evidence: Evidence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Evidence {
    /// Their hashes differ there, and agree elsewhere.
    Hashes,
    /// They agree on no block, but name their chain alike.
    Name,
    /// They agree on no block, but share no more than a reorg can have changed.
    FewHashes,
    /// The second is a table that was made before a reorg which the first has.
    Reorg,
    /// The first has taken a reorg from the first of these `blocks`, and the second's import has not.
    Doubt {
        blocks: BlockRange,
        /// Both have imported them again, but a column that they share shows two forks.
        is_disputed: bool,
    },
}

impl Fork {
    pub fn is_presumed(&self) -> bool {
        self.evidence != Evidence::Hashes
    }

    pub fn way_on(&self) -> String {
        let InputName { import, table } = &self.inputs[1];
        match self.evidence {
            Evidence::Reorg => return format!("first `rebundle refresh {table}`"),
            Evidence::Doubt { blocks, is_disputed } => {
                let then = match import == table {
                    true => String::new(),
                    false => format!(", and then `rebundle refresh {table}`"),
                };
                let case = match is_disputed {
                    true => "both are of the present fork",
                    false => "it was on the new fork all along",
                };
                let start = blocks.start;
                return format!(
                    "extract `{import}` again from block {start}, and run `rebundle import {import} PATH \
                     --from-block {start}`{then}. If {case}, repeat its import with `--blocks` that \
                     include {blocks}"
                );
            }
            Evidence::Hashes | Evidence::Name | Evidence::FewHashes => {}
        }
        let or = ". If they are of two chains, pass `--allow-other-chain`";
        format!(
            "extract those blocks again for the import that is behind, import it with `--from-block`, \
             and `refresh` any table between{}",
            if self.is_presumed() { or } else { "" }
        )
    }

    pub fn refusal(&self) -> Problem {
        Problem::invalid(format!("the input has a gap: {}", self.describe()))
            .hint(format!("pass `--skip-gaps` to leave those bundles alone, or {}", self.way_on()))
    }

    pub fn refusal_of_query(&self) -> Problem {
        Problem::invalid(format!("the query would mix forks: {}", self.describe())).hint(format!(
            "{}. Until then, read only earlier blocks, or pass `--allow-other-chain` to see the mix",
            self.way_on()
        ))
    }

    fn describe(&self) -> String {
        let (inputs, blocks) =
            (self.inputs.iter().join(" and "), list_ranges(self.blocks.ranges()));
        let cause = match self.evidence {
            Evidence::Doubt { is_disputed: true, .. } => "a column that both have differs in",
            Evidence::Reorg | Evidence::Doubt { .. } => "only the first has taken a reorg of",
            Evidence::Hashes | Evidence::Name | Evidence::FewHashes => {
                "their block hashes differ in"
            }
        };
        format!("{inputs} are on different forks, as {cause} blocks {blocks}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashes_survive_their_text_in_four_bytes_a_block_or_eight_a_lone_one() {
        for (every, bytes) in [(1, 4004), (2, 4000), (333, 32), (1000, 8)] {
            let all = std::array::from_fn(|at| if at % every == 0 { !(at as u32) } else { 0 });
            let packed: BlockHashes = BlockHashes::pack(&all).to_string().parse().unwrap();
            assert_eq!((packed.unpack(), packed.0.len()), (all, bytes));
        }
        assert!(BlockHashes::pack(&[0; _]).is_empty());
    }
}
