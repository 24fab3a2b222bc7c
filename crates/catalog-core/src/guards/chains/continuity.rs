//! An import's next version goes on with the chain, and the fork, that its other files are of.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;

use itertools::Itertools;
use rebundle_model::chains::{BlockHashes, ChainName, ChainsByBundle, Fingerprint, ParentOf};
use rebundle_model::{BlockSet, BundleId, Problem, TableId, list_ranges};

use super::doubts::chains_in;
use super::{Check, Kinship};
use crate::state::censuses::Stamps;
use crate::state::keys;
use crate::state::records::Table;
use crate::state::store::Typed;
use crate::state::summaries::every_bundle;
use crate::{Records, Result};

/// After a skipped number, a block's parent is looked for among so many before it.
const RECENT_BLOCKS: u64 = 256;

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
    let around = parents.keys().flat_map(|it| [BundleId(it.0.saturating_sub(1)), *it]).dedup();
    let stamped = around.filter_map(|it| Some((it, stamps.at(it)?.census))).collect_vec();
    let keys = stamped.iter().map(|it| keys::block_hashes(import, it.1, it.0));
    let found = zip(&stamped, records.find_many(keys)?);
    let recorded = BTreeMap::from_iter(found.filter_map(|(at, it)| Some((at.0, it?))));
    let mut broken = BTreeMap::<&ChainName, Vec<Break>>::new();
    let mut linked = BTreeSet::new();
    for (bundle, parents) in parents {
        for (chain, parents) in &parents.0 {
            let hashes = |bundle: BundleId| {
                let all = recorded.get(&bundle).and_then(|it| it.0.get(chain));
                numbered(bundle, all).collect_vec()
            };
            let earlier = bundle.0.checked_sub(1).map(|it| hashes(BundleId(it)));
            let own = [earlier.unwrap_or_default(), hashes(*bundle)].concat();
            let links = Links::of(&own, numbered(*bundle, Some(parents)));
            linked.extend(links.has_any.then_some(chain));
            let is_new = |it: &Break| new.contains(it.last) || new.contains(it.child);
            broken.entry(chain).or_default().extend(links.breaks.into_iter().filter(is_new));
        }
    }
    let is_only_link =
        |all: &[Break]| matches!(all, [it] if new.contains(it.last) != new.contains(it.child));
    broken.retain(|chain, breaks| {
        linked.contains(chain)
            || match of {
                ParentOf::Row => false,
                ParentOf::Unknown => is_only_link(breaks),
            }
    });
    let first = broken.values().flatten().min_by_key(|it| it.last);
    let Some(Break { last, child, parent }) = first else { return Ok(()) };
    let (named, way_on) = match parent {
        None => (
            "not that block's hash".into(),
            "extract the blocks before it again, and import them with `--from-block`".into(),
        ),
        Some(parent) => (
            format!("that of block {parent}"),
            format!("import only the new fork's files, with `--from-block {}`", parent + 1),
        ),
    };
    Err(Problem::conflict(format!(
        "block {child} does not follow block {last}: its `parent_hash` is {named}, so they are of \
         different forks or chains"
    ))
    .hint(format!(
        "after a reorg, {way_on}. If the source is meant to hold both, pass `--allow-other-chain`"
    )))
}

/// The blocks of a `bundle` that have any of these `hashes`.
fn numbered(
    bundle: BundleId,
    hashes: Option<&BlockHashes>,
) -> impl Iterator<Item = (u64, Fingerprint)> + use<> {
    let all = hashes.map(BlockHashes::unpack).into_iter().flatten();
    zip(bundle.first_block().., all).filter(|it| it.1 != 0)
}

/// A block that does not name the `last` before it as its parent.
struct Break {
    last: u64,
    child: u64,
    /// The earlier one that it names instead, if that is known.
    parent: Option<u64>,
}

/// Those of one bundle.
#[derive(Default)]
struct Links {
    /// Some block is the parent of the one with the next number.
    has_any: bool,
    breaks: Vec<Break>,
}

impl Links {
    /// Each of the `parents` comes with the number before its child's, which the chain may have skipped.
    fn of(own: &[(u64, Fingerprint)], parents: impl Iterator<Item = (u64, Fingerprint)>) -> Self {
        let (mut links, mut is_sparse) = (Self::default(), false);
        for (before, named) in parents {
            let earlier = &own[..own.partition_point(|it| it.0 <= before)];
            let Some(&(last, hash)) = earlier.last() else { continue };
            let child = before + 1;
            if hash == named {
                links.has_any |= last == before;
            } else if last == before {
                links.breaks.push(Break { last, child, parent: None });
            } else {
                let mut recent =
                    earlier.iter().rev().take_while(|it| child - it.0 <= RECENT_BLOCKS);
                match recent.find(|it| it.1 == named) {
                    Some(it) => links.breaks.push(Break { last, child, parent: Some(it.0) }),
                    None => is_sparse = true,
                }
            }
        }
        // Among the many parents that a sparse export lacks, one may have another block's fingerprint.
        links.breaks.retain(|it| !is_sparse || it.parent.is_none());
        links
    }
}
