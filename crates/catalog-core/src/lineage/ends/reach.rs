//! How far a table's rows reach in one of its chains. Its own blocks are those of the longest, and so
//! would hide a source that lags in the arm of another.

use itertools::Itertools;
use rebundle_model::BlockSet;

use super::unions::known_chains;
use crate::lineage::chains::{self, Chain};
use crate::lineage::pinned::Pinned;
use crate::state::provenance::State;
use crate::state::summaries::every_bundle;
use crate::{Records, Result};

/// Of the tables that a run reads by the bundle.
pub(crate) struct Reach<'a> {
    records: &'a dyn Records,
    parts: Vec<Part>,
    has_several_chains: bool,
}

/// A source of one chain, or what a source of several has of one import.
struct Part {
    /// None are known if it may be of any.
    chains: Vec<Chain>,
    blocks: BlockSet,
}

impl<'a> Reach<'a> {
    pub fn of(records: &'a dyn Records, sources: &[Pinned]) -> Result<Self> {
        let are_several = |parts: &[Part]| {
            let all = parts.iter().flat_map(|it| it.chains.clone()).collect_vec();
            known_chains(records, &[all]).map(|it| it[0].len() > 1)
        };
        let mut parts = Vec::new();
        for source in sources.iter().unique_by(|it| it.pin()) {
            let (made, blocks) = (source.provenance(&every_bundle())?, source.blocks()?);
            let known = chains::behind(records, &made.kept)?;
            let part = |import| Part {
                chains: known.iter().filter(|it| it.import == import).cloned().collect(),
                blocks: blocks.intersection(&made.blocks_of(import)),
            };
            let own = made.kept.ids().into_iter().map(part).collect_vec();
            if are_several(&own)? {
                parts.extend(own);
            } else {
                let are_known = own.iter().all(|it| !it.chains.is_empty());
                parts.push(Part { chains: if are_known { known } else { Vec::new() }, blocks });
            }
        }
        Ok(Self { records, has_several_chains: are_several(&parts)?, parts })
    }

    /// Those of the table's `blocks` that every source has which may be of an `import`'s chain. None if all are
    /// of other chains, whose heights say nothing of that one's.
    pub fn in_chain_of(
        &self,
        (import, stamps): State,
        blocks: &BlockSet,
    ) -> Result<Option<BlockSet>> {
        let (its, mut same) = (chains::of(self.records, import, stamps)?, Vec::new());
        for part in &self.parts {
            if !chains::all_differ(self.records, &part.chains, &its)? {
                same.push(&part.blocks);
            }
        }
        if same.len() == self.parts.len() && !self.has_several_chains {
            return Ok(Some(blocks.clone()));
        }
        Ok((!same.is_empty())
            .then(|| same.into_iter().fold(blocks.clone(), |all, it| all.intersection(it))))
    }
}
