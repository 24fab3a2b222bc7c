//! Finds the other imports whose blocks a reorg [puts in doubt](crate::state::doubts).

use itertools::{Itertools, iproduct, izip};
use rebundle_model::chains::Divergence;
use rebundle_model::{BlockSet, BundleSet};

use super::input::Input;
use crate::lineage::coverage;
use crate::lineage::recipes::onwards;
use crate::state::censuses::Stamps;
use crate::state::doubts::Neighbour;
use crate::state::load;
use crate::state::provenance::Imports;
use crate::state::records::{Table, TableKind};
use crate::state::thresholds::lowered;
use crate::{Records, Result};

/// About 2 MB of censuses, for a busy chain.
const BUNDLES_AT_ONCE: usize = 250;

/// Of an `import` that retracts its blocks from that one on, and will have these `stamps`.
pub fn neighbours(
    records: &dyn Records,
    (import, stamps): (&Table, &Stamps),
    from: u64,
) -> Result<Vec<(Table, Neighbour)>> {
    let present = |it: &Table| Stamps::load(records, it.id, it.version);
    let mut own = chains_in(records, import, present(import)?)?;
    own.extend(chains_in(records, import, stamps.clone())?);
    let mut found = Vec::new();
    for other in load::tables(records)? {
        let is_import = matches!(other.kind, TableKind::Imported(_));
        if !is_import || other.id == import.id || other.pin().is_lookup() {
            continue;
        }
        let its = chains_in(records, &other, present(&other)?)?;
        if are_of_other_chains(&own, &its)
            || [&own, &its].iter().all(|it| have_hashes(it, &onwards(from)))
        {
            continue;
        }
        let neighbour = Neighbour {
            import: other.id,
            version: other.version,
            end: coverage::of(records, &other)?.known.end(),
            is_disputed: false,
        };
        found.push((other, neighbour));
    }
    Ok(found)
}

/// Whether that is known of two imports with these chains.
pub(super) fn are_of_other_chains(own: &[Input], its: &[Input]) -> bool {
    !own.is_empty()
        && !its.is_empty()
        && iproduct!(own, its).all(|(a, b)| a.chain.has_other_id_than(&b.chain))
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
    let (old, new) =
        (chains_in(records, previous, old)?, chains_in(records, previous, new.clone())?);
    let ([old], [new]) = (&old[..], &new[..]) else { return Ok(None) };
    let bundles = blocks.bundles();
    if [old, new].iter().any(|it| it.with_rows.difference(&it.with_hashes).intersects(&bundles)) {
        return Ok(None);
    }
    let bundles = bundles.intersection(&old.with_hashes.union(&new.with_hashes));
    for page in &bundles.iter().chunks(lowered(BUNDLES_AT_ONCE)) {
        let page = BundleSet::from_iter(page);
        let (was, now) = (old.hashes(records, &page)?, new.hashes(records, &page)?);
        for bundle in page.iter() {
            let [was, now] =
                [&was, &now].map(|it| it.get(&bundle).map_or([0; _], |it| it.unpack()));
            let mut all = izip!(bundle.first_block().., was, now);
            if let Some((block, ..)) = all.find(|it| it.1 != it.2 && blocks.contains(it.0)) {
                return Ok(Some(Divergence { first_change: Some(block), ..Divergence::default() }));
            }
        }
    }
    Ok(Some(Divergence::default()))
}

/// Those of an import in the version with these `stamps`.
pub(super) fn chains_in(
    records: &dyn Records,
    import: &Table,
    stamps: Stamps,
) -> Result<Vec<Input>> {
    let mut imports = Imports::default();
    imports.add(import.id, &import.name, None, stamps);
    Input::all(records, &import.name, &imports)
}
