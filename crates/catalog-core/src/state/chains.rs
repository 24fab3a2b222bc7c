//! The chains of an import's bundles. Like a census, whose key they share, they outlast the files.

use std::collections::BTreeMap;

use rebundle_model::chains::ChainName;
use rebundle_model::{BlockRange, TableId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::state::censuses::CensusId;
use crate::state::keys;
use crate::state::store::Typed;
use crate::{Records, Result};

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
    /// Also those of versions that have expired.
    pub(crate) fn all_of(records: &dyn Records, import: TableId) -> Result<Vec<(CensusId, Self)>> {
        let all = records.scan(keys::chain_indexes(import).into(), usize::MAX)?.into_iter();
        all.map(|(key, value)| {
            let id = key.rsplit('/').next().and_then(|it| u64::from_str_radix(it, 16).ok());
            let id =
                id.ok_or_else(|| records.damaged(format!("record `{key}` has no ID in its key")))?;
            Ok((CensusId(id), records.decode(&key, &value)?))
        })
        .collect()
    }

    pub fn add(&mut self, chain: &ChainName, new: ChainSpan) {
        let ChainSpan { blocks, has_hashes } = self.chains.entry(chain.clone()).or_insert(new);
        blocks.start = blocks.start.min(new.blocks.start);
        blocks.end = blocks.end.max(new.blocks.end);
        *has_hashes |= new.has_hashes;
    }
}
