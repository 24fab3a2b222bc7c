//! An import's next version goes on with the chain, and the fork, that its other files are of.

use std::collections::{BTreeMap, BTreeSet};

use itertools::{Itertools, izip};
use rebundle_model::chains::{ChainName, ChainsByBundle, ParentOf};
use rebundle_model::{BlockSet, Problem, TableId, list_ranges};

use super::doubts::chains_in;
use super::{Check, Kinship};
use crate::state::censuses::Stamps;
use crate::state::keys;
use crate::state::records::Table;
use crate::state::store::Typed;
use crate::state::summaries::every_bundle;
use crate::{Records, Result};

impl Check<'_> {
    /// For the version with these `stamps`, which follows the `previous` one. A source that names one
    /// chain gains no second, unless their hashes show that they are one.
    pub fn refuse_second_chain(&self, previous: &Table, stamps: Stamps) -> Result<()> {
        let named = |stamps| {
            let all = chains_in(self.records, previous, &stamps)?.into_iter();
            Result::Ok(all.filter(|it| it.name.names_one()).collect_vec())
        };
        let had = named(Stamps::load(self.records, previous.id, previous.version)?)?;
        let [old] = &had[..] else { return Ok(()) };
        let all = named(stamps)?;
        // With none of its rows left, the runs from it are checked in the source's place.
        let Some(kept) = all.iter().find(|it| it.is(old)) else { return Ok(()) };
        for new in all.iter().filter(|it| !it.is(old)) {
            if self.kinship([kept, new], &every_bundle())? != Kinship::OneChain {
                return Err(Problem::conflict(format!(
                    "`{}` has rows of chain `{}`, and the files for blocks {} are of another \
                     chain, `{}`",
                    previous.name,
                    old.name.0,
                    list_ranges(new.with_rows.ranges()),
                    new.name.0
                ))
                .hint(
                    "import each chain under a name of its own. If the source is meant to hold both, \
                     pass `--allow-other-chain`",
                ));
            }
        }
        Ok(())
    }
}

/// Refuses the version of an `import` with these `stamps` if one of its `new` blocks, or a block next to
/// one, is not the parent that the block after it names. `parents` has those names.
///
/// A `parent_hash` may be a call's, an uncle's or an event's argument. It is the block's if it is so in
/// any block. So it is taken to be if the only link is where the new blocks meet the old ones.
pub fn refuse_broken_links(
    records: &dyn Records,
    (import, stamps): (TableId, &Stamps),
    (parents, of): (&ChainsByBundle, ParentOf),
    new: &BlockSet,
) -> Result<()> {
    let stamped =
        parents.iter().filter_map(|it| Some((stamps.at(*it.0)?.census, it))).collect_vec();
    let keys = stamped.iter().map(|(census, it)| keys::block_hashes(import, *census, *it.0));
    let mut broken = BTreeMap::<&ChainName, Vec<u64>>::new();
    let mut linked = BTreeSet::new();
    for ((_, (bundle, parents)), own) in stamped.iter().zip(records.find_many(keys)?) {
        for (chain, parents) in &parents.0 {
            let Some(own) = own.as_ref().and_then(|it| it.0.get(chain)) else { continue };
            let all = izip!(bundle.first_block().., own.unpack(), parents.unpack());
            for (block, own, named) in all.filter(|it| it.1 != 0 && it.2 != 0) {
                if own == named {
                    linked.insert(chain);
                } else if new.contains(block) || new.contains(block + 1) {
                    broken.entry(chain).or_default().push(block);
                }
            }
        }
    }
    let is_only_link =
        |all: &[u64]| matches!(*all, [it] if new.contains(it) != new.contains(it + 1));
    broken.retain(|chain, blocks| {
        linked.contains(chain)
            || match of {
                ParentOf::Row => false,
                ParentOf::Unknown => is_only_link(blocks),
            }
    });
    let first = broken.values().map(|it| it[0]).min();
    let Some(block) = first else { return Ok(()) };
    Err(Problem::conflict(format!(
        "block {} does not follow block {block}: its `parent_hash` is not that block's hash, so they \
         are of different forks or chains",
        block + 1
    ))
    .hint(
        "after a reorg, extract the blocks before it again, and import them with \
         `--from-block`. If the source is meant to hold both, pass `--allow-other-chain`",
    ))
}
