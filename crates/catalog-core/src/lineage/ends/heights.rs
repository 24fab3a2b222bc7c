//! Where each of a table's chains begins and ends.

use itertools::Itertools;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BlockSet, TableName};

use crate::lineage::chains::{self, Chain};
use crate::lineage::pinned::Pinned;
use crate::state::summaries::every_bundle;
use crate::{Records, Result};

/// Of one version of a table.
pub(crate) struct Heights<'a> {
    records: &'a dyn Records,
    table: TableName,
    parts: Vec<Part>,
}

/// What it has of one chain from one import.
struct Part {
    /// None if it may be any.
    chain: Option<Chain>,
    blocks: BlockRange,
}

/// A table, and the block at which one of its chains ends.
pub(crate) struct LowerChain {
    pub table: TableName,
    pub end: u64,
}

impl<'a> Heights<'a> {
    pub fn of(table: &Pinned<'a>) -> Result<Self> {
        let (records, made, all) =
            (table.records, table.provenance(&every_bundle())?, table.blocks()?);
        let mut parts = Vec::new();
        for (import, stamps) in made.kept.states() {
            let own = all.intersection(&made.blocks_of(import));
            let chains = chains::of(records, import, stamps)?;
            if chains.is_empty() {
                parts.extend(own.hull().map(|blocks| Part { chain: None, blocks }));
            }
            for chain in chains {
                // Of several chains in one import, only the bundles with rows are known.
                let blocks = match chain.is_only {
                    true => own.hull(),
                    false => (own.intersection(&BlockSet::from(&chain.with_rows)).hull())
                        .map(|it| BlockRange { end: it.end - (it.end - 1) % BUNDLE_BLOCKS, ..it }),
                };
                parts.extend(blocks.map(|blocks| Part { chain: Some(chain), blocks }));
            }
        }
        Ok(Self { records, table: table.name.clone(), parts })
    }

    /// None if it has nothing that may be of this `chain`.
    fn end_of(&self, chain: &Chain) -> Result<Option<u64>> {
        let mut end = None;
        for Part { chain: own, blocks } in &self.parts {
            if !own.as_ref().map_or(Ok(false), |it| chains::differ(self.records, it, chain))? {
                end = end.max(Some(blocks.end));
            }
        }
        Ok(end)
    }

    fn chains(&self) -> impl Iterator<Item = (&Chain, BlockRange)> {
        self.parts.iter().filter_map(|it| Some((it.chain.as_ref()?, it.blocks)))
    }

    fn has_another_than(all: &[Self], chain: &Chain) -> Result<bool> {
        let each = all.iter().flat_map(|table| {
            table.chains().map(|(other, _)| chains::differ(table.records, chain, other))
        });
        each.process_results(|mut all| all.any(|it| it))
    }

    /// The lowest of the chains in these tables, if there are several and it ends before that `block`.
    pub fn lower_chain(all: &[Self], block: u64) -> Result<Option<LowerChain>> {
        let mut found = Vec::new();
        for table in all {
            for (chain, _) in table.chains().filter(|it| it.1.end < block) {
                if let Some(end) = table.end_of(chain)?.filter(|it| *it < block)
                    && Self::has_another_than(all, chain)?
                {
                    found.push(LowerChain { table: table.table.clone(), end });
                }
            }
        }
        Ok(found.into_iter().min_by_key(|it| it.end))
    }

    /// If these `sources` have several chains: the blocks before that one that each chain has beyond the
    /// `target`'s end in it.
    pub fn gained(sources: &[Self], target: &Pinned, block: u64) -> Result<BlockSet> {
        let chains = || sources.iter().flat_map(Self::chains);
        let Some((first, _)) = chains().next() else { return Ok(BlockSet::default()) };
        if !Self::has_another_than(sources, first)? {
            return Ok(BlockSet::default());
        }
        let (target, mut gained) = (Heights::of(target)?, Vec::new());
        for (chain, blocks) in chains() {
            let start = target.end_of(chain)?.unwrap_or(blocks.start);
            let mut end = block;
            for source in sources.iter().filter(|_| start < block) {
                end = end.min(source.end_of(chain)?.unwrap_or(end));
            }
            gained.extend((start < end).then_some(BlockRange { start, end }));
        }
        Ok(gained.into())
    }
}
