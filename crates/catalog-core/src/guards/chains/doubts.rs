//! Finds the other imports whose blocks a reorg [puts in doubt](crate::state::doubts).

use itertools::iproduct;
use rebundle_model::chains::{Divergence, InputName};
use rebundle_model::{BlockSet, BundleSet};

use super::input::Input;
use crate::lineage::sets::{onwards, pages};
use crate::lineage::{chains, coverage};
use crate::state::censuses::Stamps;
use crate::state::doubts::Neighbour;
use crate::state::load;
use crate::state::records::Table;
use crate::{Records, Result};

/// Of an `import` that retracts its blocks from that one on, and will have these `stamps`: those that hashes can
/// compare with it, or those that they cannot.
pub fn neighbours(
    records: &dyn Records,
    (import, stamps): (&Table, &Stamps),
    from: u64,
    by_hashes: bool,
) -> Result<Vec<(Table, Neighbour)>> {
    let present = |it: &Table| chains_in(records, it, &Stamps::load(records, it.id, it.version)?);
    let (own, mut found) =
        ([present(import)?, chains_in(records, import, stamps)?].concat(), Vec::new());
    for other in load::tables(records)? {
        if !other.is_import() || other.id == import.id || other.is_lookup() {
            continue;
        }
        let its = present(&other)?;
        let hashes_decide = [&own, &its].iter().all(|it| have_hashes(it, &onwards(from)));
        if hashes_decide != by_hashes || are_of_other_chains(&own, &its) {
            continue;
        }
        let [a, b] = [&own, &its].map(|all| Vec::from_iter(all.iter().map(|it| it.chain.clone())));
        if !by_hashes || !chains::all_differ(records, &a, &b)? {
            let (version, end) = (other.version, coverage::of(records, &other)?.known.end());
            let neighbour = Neighbour { import: other.id, version, end, is_disputed: false };
            found.push((other, neighbour));
        }
    }
    Ok(found)
}

/// Whether that is known of two imports with these chains.
pub(super) fn are_of_other_chains(own: &[Input], its: &[Input]) -> bool {
    let mut pairs = iproduct!(own, its).peekable();
    pairs.peek().is_some() && pairs.all(|(a, b)| a.name.has_other_id_than(&b.name))
}

/// Whether an import with these `chains` has any, and no rows without them in these `bundles`.
fn have_hashes(chains: &[Input], bundles: &BundleSet) -> bool {
    chains.iter().any(|it| !it.with_hashes.is_empty())
        && chains.iter().all(|it| !it.with_rows.difference(&it.with_hashes).intersects(bundles))
}

/// By the hashes that the `previous` version and the one with the `new` stamps give these `blocks`. None
/// unless both have hashes, and are of one chain.
pub fn divergence(
    records: &dyn Records,
    (previous, new): (&Table, &Stamps),
    blocks: &BlockSet,
) -> Result<Option<Divergence>> {
    let old = Stamps::load(records, previous.id, previous.version)?;
    let (old, new) = (chains_in(records, previous, &old)?, chains_in(records, previous, new)?);
    let ([old], [new]) = (&old[..], &new[..]) else { return Ok(None) };
    let bundles = blocks.bundles();
    if [old, new].iter().any(|it| it.with_rows.difference(&it.with_hashes).intersects(&bundles)) {
        return Ok(None);
    }
    for page in
        pages(&bundles.intersection(&old.with_hashes.union(&new.with_hashes)), chains::MAX_BUNDLES)
    {
        let mut all = chains::by_block(chains::hashes(records, [old, new], &page)?);
        if let Some((block, ..)) = all.find(|it| it.1 != it.2 && blocks.contains(it.0)) {
            return Ok(Some(Divergence { first_change: Some(block), ..Divergence::default() }));
        }
    }
    Ok(Some(Divergence::default()))
}

/// Those of an import in the version with these `stamps`.
pub(super) fn chains_in(records: &dyn Records, of: &Table, stamps: &Stamps) -> Result<Vec<Input>> {
    let source = InputName { import: of.name.clone(), table: of.name.clone() };
    let is_empty = *stamps == Stamps::default();
    if is_empty { Ok(Vec::new()) } else { Input::of_import(records, &source, (of.id, stamps)) }
}
