//! The chains of an import's bundles. Like a census, whose key they share, they outlast the files.

use std::collections::BTreeMap;

use rebundle_model::BlockRange;
use rebundle_model::chains::ChainName;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Sums up all the bundles of one [`CensusId`](super::censuses::CensusId), so that most checks read
/// none of them. There is none if their files name no chain and have no hashes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChainIndex {
    /// Its place among those of all imports. Higher is later.
    pub order: u64,
    pub chains: BTreeMap<ChainName, ChainSpan>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChainSpan {
    /// From its first bundle with rows to its last.
    pub blocks: BlockRange,
    pub has_hashes: bool,
}

impl ChainIndex {
    pub fn add(&mut self, chain: &ChainName, new: ChainSpan) {
        let ChainSpan { blocks, has_hashes } = self.chains.entry(chain.clone()).or_insert(new);
        blocks.start = blocks.start.min(new.blocks.start);
        blocks.end = blocks.end.max(new.blocks.end);
        *has_hashes |= new.has_hashes;
    }
}
