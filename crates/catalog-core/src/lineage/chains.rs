//! Which chain an import is of, and whether two are known to be of different ones.
//!
//! Block hashes decide where both have them. Otherwise chain IDs do, from the files or from `declare --chain`.

use std::collections::BTreeMap;
use std::iter::zip;
use std::rc::Rc;

use itertools::{Itertools, izip};
use rebundle_model::chains::{BlockHashes, ChainName, Fingerprint};
use rebundle_model::{BlockRange, BundleId, BundleSet, TableId};

use crate::lineage::sets::grouped;
use crate::state::censuses::{CensusId, Stamps};
use crate::state::provenance::Imports;
use crate::state::store::Typed;
use crate::state::{keys, load};
use crate::{Records, Result};

/// The hashes of so many bundles are read first. They nearly always decide.
const FIRST_BUNDLES: usize = 2;
/// About 2 MB, if each block has a hash.
pub(crate) const MAX_BUNDLES: usize = 250;

/// The rows that one import has of one chain.
#[derive(Clone)]
pub(crate) struct Chain {
    pub import: TableId,
    /// What its files call it, unless that is no ID and one is declared. It may be empty.
    pub name: ChainName,
    /// What its files call it, and so what its hashes are recorded under.
    pub label: ChainName,
    /// The import names no other.
    pub is_only: bool,
    /// Of all the import's bundles that were read.
    pub stamps: Stamps,
    /// Those in which it may have rows.
    pub with_rows: BundleSet,
    /// Those in which it may have hashes.
    pub with_hashes: BundleSet,
    /// The [`ChainIndex::order`](crate::state::chains::ChainIndex::order) of each of its censuses.
    pub orders: Rc<BTreeMap<CensusId, u64>>,
}

/// In the bundles of an `import` with these `stamps`. None if neither its files nor a declaration show any.
pub(crate) fn of(records: &dyn Records, import: TableId, stamps: &Stamps) -> Result<Vec<Chain>> {
    let declared = load::declarations(records, import)?.chain;
    let stamped = grouped(stamps.iter().map(|(blocks, it)| (blocks.start..blocks.end, it.census)));
    let indexes = records.find_shared(stamped.keys().map(|it| keys::chain_index(import, *it)))?;
    let orders =
        zip(stamped.keys(), &indexes).filter_map(|(id, it)| Some((*id, it.as_ref()?.order)));
    let orders = Rc::new(BTreeMap::from_iter(orders));
    let mut found = BTreeMap::<ChainName, [Vec<BlockRange>; 2]>::new();
    for (bundles, index) in zip(stamped.into_values(), indexes) {
        for (label, span) in index.iter().flat_map(|it| &it.chains) {
            let own = bundles.intersection(&BundleSet::covering([span.blocks]));
            let [with_rows, with_hashes] = found.entry(label.clone()).or_default();
            with_rows.extend(own.ranges());
            with_hashes.extend(own.ranges().iter().filter(|_| span.has_hashes));
        }
    }
    if found.is_empty() && declared.is_some() {
        found.insert(ChainName::default(), [stamps.bundles().ranges().to_vec(), Vec::new()]);
    }
    let is_only = found.len() == 1;
    let chains = found.into_iter().map(|(label, bundles)| {
        let [with_rows, with_hashes] = bundles.map(BundleSet::covering);
        let name = declared.as_ref().filter(|_| !label.is_id()).unwrap_or(&label).clone();
        let (stamps, orders) = (stamps.clone(), orders.clone());
        Chain { import, name, label, is_only, stamps, with_rows, with_hashes, orders }
    });
    Ok(chains.collect())
}

/// Each once.
pub(crate) fn behind(records: &dyn Records, imports: &Imports) -> Result<Vec<Chain>> {
    let all: Vec<_> =
        imports.states().map(|it| of(records, it.0, it.1)).flatten_ok().try_collect()?;
    Ok(all.into_iter().unique_by(|it| (it.import, it.label.0.clone())).collect())
}

/// Whether they are known to be two chains. It reads few hashes, and none where they have one ID.
pub(crate) fn differ(records: &dyn Records, a: &Chain, b: &Chain) -> Result<bool> {
    if a.name == b.name && (a.name.names_one() || a.import == b.import) {
        return Ok(false);
    }
    // In a bridge's events, an ID may be that of the chain at the far end.
    let by_id = a.name.has_other_id_than(&b.name);
    let (mut left, mut count) = (a.with_hashes.intersection(&b.with_hashes), FIRST_BUNDLES);
    while !left.is_empty() {
        // A hash covers all earlier blocks, so chains that differ in one agree on no later one.
        match by_block(hashes(records, [a, b], &left.take_first(count))?)
            .find(|it| it.1 != 0 && it.2 != 0)
        {
            Some((_, a, b)) => return Ok(a != b),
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

/// A bundle, with the hashes that each of two chains has recorded there.
pub(crate) type Hashes = (BundleId, [Option<BlockHashes>; 2]);

/// For each of these `bundles`, in one round trip.
pub(crate) fn hashes(
    records: &dyn Records,
    chains: [&Chain; 2],
    bundles: &BundleSet,
) -> Result<Vec<Hashes>> {
    let key = |it: &Chain, at| Some(keys::block_hashes(it.import, it.stamps.at(at)?.census, at));
    let keys = bundles.iter().flat_map(|at| chains.map(|it| key(it, at))).flatten();
    let mut found = records.find_many(keys)?.into_iter();
    let mut take =
        |it: &Chain, at| it.stamps.at(at).and_then(|_| found.next()??.0.remove(&it.label));
    Ok(bundles.iter().map(|at| (at, chains.map(|it| take(it, at)))).collect())
}

/// Each block with its two fingerprints, which are zero where it has none.
pub(crate) fn by_block(
    all: impl IntoIterator<Item = Hashes>,
) -> impl Iterator<Item = (u64, Fingerprint, Fingerprint)> {
    all.into_iter().flat_map(|(bundle, both)| {
        let [a, b] = both.map(|it| it.map_or([0; _], |it| it.unpack()));
        izip!(bundle.first_block().., a, b)
    })
}
