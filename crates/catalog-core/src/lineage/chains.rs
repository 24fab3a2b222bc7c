//! Which chain an import is of, and whether two are known to be of different ones.
//!
//! Block hashes decide where both have them. Otherwise chain IDs do, from the files or from `declare --chain`.

use std::collections::BTreeMap;
use std::iter::zip;

use itertools::Itertools;
use rebundle_model::chains::ChainName;
use rebundle_model::{BlockRange, BundleId, BundleSet, TableId};

use crate::state::censuses::{CensusId, Stamps};
use crate::state::provenance::Imports;
use crate::state::store::Typed;
use crate::state::{keys, load};
use crate::{Records, Result};

/// The hashes of so many bundles are read first. They nearly always decide.
const FIRST_BUNDLES: usize = 2;
/// About 2 MB, if each block has a hash.
const MAX_BUNDLES: usize = 256;

/// The rows that one import has of one chain.
#[derive(Clone)]
pub(crate) struct Chain {
    pub import: TableId,
    /// What its files call it, unless that is no ID and one is declared. It may be empty.
    pub name: ChainName,
    /// What its files call it, and so what its hashes are recorded under.
    pub label: ChainName,
    /// The bundles in which it may have rows.
    pub with_rows: BundleSet,
    /// Those in which it may have hashes.
    pub with_hashes: Stamps,
}

/// In the bundles of an `import` with these `stamps`. None if neither its files nor a declaration show any.
pub(crate) fn of(records: &dyn Records, import: TableId, stamps: &Stamps) -> Result<Vec<Chain>> {
    let declared = load::declarations(records, import)?.chain;
    let mut stamped = BTreeMap::<CensusId, Vec<BlockRange>>::new();
    stamps.iter().for_each(|(blocks, it)| stamped.entry(it.census).or_default().push(blocks));
    let indexes = records.find_many(stamped.keys().map(|it| keys::chain_index(import, *it)))?;
    let mut found = BTreeMap::<ChainName, [Vec<BlockRange>; 2]>::new();
    for (bundles, index) in zip(stamped.into_values().map(BundleSet::covering), indexes) {
        for (label, span) in index.unwrap_or_default().chains {
            let own = bundles.intersection(&BundleSet::covering([span.blocks]));
            let [with_rows, with_hashes] = found.entry(label).or_default();
            with_rows.extend(own.ranges());
            with_hashes.extend(own.ranges().iter().filter(|_| span.has_hashes));
        }
    }
    if found.is_empty() && declared.is_some() {
        found.insert(ChainName::default(), [stamps.bundles().ranges().to_vec(), Vec::new()]);
    }
    let chains = found.into_iter().map(|(label, bundles)| {
        let [with_rows, with_hashes] = bundles.map(BundleSet::covering);
        let name = declared.as_ref().filter(|_| !label.is_id()).unwrap_or(&label).clone();
        Chain { import, name, label, with_rows, with_hashes: stamps.within(&with_hashes) }
    });
    Ok(chains.collect())
}

/// Each once.
pub(crate) fn behind(records: &dyn Records, imports: &Imports) -> Result<Vec<Chain>> {
    let each = imports.iter().map(|(import, .., stamps)| of(records, import, stamps));
    let all: Vec<_> = each.flatten_ok().try_collect()?;
    Ok(all.into_iter().unique_by(|it| (it.import, it.label.0.clone())).collect())
}

/// Whether they are known to be two chains. It reads few hashes, and none where they have one ID.
pub(crate) fn differ(records: &dyn Records, a: &Chain, b: &Chain) -> Result<bool> {
    if a.name == b.name && (a.name.names_one() || a.import == b.import) {
        return Ok(false);
    }
    // In a bridge's events, an ID may be that of the chain at the far end.
    let by_id = a.name.has_other_id_than(&b.name);
    let mut left = a.with_hashes.bundles().intersection(&b.with_hashes.bundles());
    let mut count = FIRST_BUNDLES;
    while !left.is_empty() {
        match first_hashes_agree(records, [a, b], &left.take_first(count))? {
            Some(agree) => return Ok(!agree),
            None if by_id => break,
            None => count = MAX_BUNDLES.min(count * 4),
        }
    }
    Ok(by_id)
}

/// Whether both sides have chains, and are known to share none.
pub(crate) fn all_differ(records: &dyn Records, a: &[Chain], b: &[Chain]) -> Result<bool> {
    let each = a.iter().cartesian_product(b).map(|(a, b)| differ(records, a, b));
    Ok(!a.is_empty() && !b.is_empty() && each.process_results(|mut all| all.all(|it| it))?)
}

/// Of the first block in these `bundles` that both have a hash for. A hash covers all earlier blocks, so
/// chains that differ there agree on no later one.
fn first_hashes_agree(
    records: &dyn Records,
    chains: [&Chain; 2],
    bundles: &BundleSet,
) -> Result<Option<bool>> {
    let key = |it: &Chain, bundle: BundleId| {
        keys::block_hashes(it.import, it.with_hashes.at(bundle).expect("it has it").census, bundle)
    };
    let found = records.find_many(bundles.iter().flat_map(|at| chains.map(|it| key(it, at))))?;
    Ok(found.into_iter().tuples().find_map(|(a, b)| {
        let (a, b) = (a?.0.remove(&chains[0].label)?, b?.0.remove(&chains[1].label)?);
        zip(a.unpack(), b.unpack()).find(|it| it.0 != 0 && it.1 != 0).map(|(a, b)| a == b)
    }))
}
