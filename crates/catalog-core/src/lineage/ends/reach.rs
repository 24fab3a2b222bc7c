//! How far a table's rows reach in one of its chains. Its own blocks are those of the longest, and so
//! would hide a source that lags in the arm of another.

use std::slice;

use itertools::Itertools;
use rebundle_model::{BlockSet, TableName};

use super::unions::known_chains;
use crate::lineage::arms;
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

/// The first import of which the `old` table has blocks that a `new` union of chains lacks, unless they were retracted.
/// A run would have a gap there. Another import of its chain may have come in its place.
pub(crate) fn shorter_arm(new: &Pinned, old: &Pinned) -> Result<Option<(TableName, BlockSet)>> {
    let (records, all) = (new.records, &every_bundle());
    if old.is_lookup || !Reach::of(records, slice::from_ref(new))?.has_several_chains {
        return Ok(None);
    }
    let (was, is, known) = (old.provenance(all)?, new.provenance(all)?, old.coverage()?.known);
    let chains = [chains::behind(records, &was.kept)?, chains::behind(records, &is.kept)?].concat();
    for (import, name, _, stamps) in was.kept.iter() {
        let (own, mut kin) = (chains::of(records, import, stamps)?, Vec::new());
        for it in chains.iter().filter(|_| !own.is_empty()) {
            kin.extend(
                (!chains::all_differ(records, slice::from_ref(it), &own)?).then_some(it.import),
            );
        }
        let come = kin.iter().map(|it| is.blocks_of(*it).difference(&was.blocks_of(*it)));
        let read = come.fold(is.blocks_of(import), |all, it| all.union(&it));
        let lacking = was.blocks_of(import).intersection(&known).difference(&read);
        // To leave an import out is an edit, and the guard of chains answers for a whole chain.
        if !read.is_empty() && !lacking.is_empty() {
            let (retracted, _) =
                arms::trace(records, old.id(), &lacking, Some((&is.kept, &[new.id()])))?;
            kin.push(import);
            let lacking = lacking.difference(&retracted.of(&kin)).difference(&was.voids.of(&kin));
            if !lacking.is_empty() {
                return Ok(Some((name.clone(), lacking)));
            }
        }
    }
    Ok(None)
}
