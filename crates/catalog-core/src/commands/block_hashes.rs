//! Stores the block hashes that go with an import's censuses.
//!
//! They are read a page at a time, so that no message or process holds those of a whole chain, and
//! are stored before the change that makes their censuses count.

use std::collections::BTreeSet;
use std::iter::zip;

use itertools::Itertools;
use rebundle_model::api::tables::Import;
use rebundle_model::chains::{BundleChains, ChainName, ChainsByBundle};
use rebundle_model::inspection::ReadChains;
use rebundle_model::table::SourceFile;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BlockSet, BundleId, BundleSet, TableId};

use crate::commands::censuses::NewCensus;
use crate::guards::chains::Tally;
use crate::lineage::recipes::onwards;
use crate::state::censuses::{CensusId, Stamps};
use crate::state::chains::{ChainIndex, ChainSpan};
use crate::state::keys;
use crate::state::records::Table;
use crate::state::retractions::Retraction;
use crate::state::store::Typed;
use crate::state::thresholds::lowered;
use crate::state::txn::Txn;
use crate::{Command, Records, Result};

/// About 22 MB, if each block has a hash.
const BUNDLES_PER_PAGE: usize = 4096;
/// About 1 MB.
pub(super) const BUNDLES_PER_CHANGE: usize = 200;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewHashes {
    import: TableId,
    bundles: Vec<(CensusId, BundleId, BundleChains)>,
}

/// The bundles whose files differ. They may be of another fork though their counts are equal.
pub fn with_other_files(versions: [&Import; 2]) -> BundleSet {
    let [a, b] = versions[0]
        .unshared(Some(versions[1]))
        .map(|it| BTreeSet::from_iter(with_rows(it).map(identity)));
    BundleSet::covering(a.symmetric_difference(&b).map(|it| it.0))
}

/// Those of the bundles with these `stamps` in which `import` may have rows.
pub fn pages(import: &Import, stamps: &Stamps) -> Vec<BundleSet> {
    let spanned = BundleSet::covering(with_rows(&import.listing.files).map(|it| it.blocks));
    let bundles = stamps.bundles().intersection(&spanned);
    bundles.iter().chunks(lowered(BUNDLES_PER_PAGE)).into_iter().map(Iterator::collect).collect()
}

pub fn question(import: &Import, bundles: BundleSet, required: &BlockSet) -> ReadChains {
    ReadChains {
        files: with_rows(&import.listing.files)
            .filter(|it| bundles.overlaps(it.blocks))
            .cloned()
            .collect(),
        columns: import.columns.clone(),
        block_column: import.block_column.clone(),
        required: required.intersection(&(&bundles).into()),
        bundles,
        as_parents: false,
        marks_rows: false,
    }
}

/// The blocks of the files that the `previous` version does not have.
pub fn in_new_files(import: &Import, previous: Option<&Import>) -> BlockSet {
    new_files(import, previous).iter().map(|it| it.blocks).collect()
}

fn new_files(import: &Import, previous: Option<&Import>) -> Vec<SourceFile> {
    let [new, old] = import.unshared(previous);
    let old = BTreeSet::from_iter(with_rows(old).map(identity));
    with_rows(new).filter(|it| !old.contains(&identity(it))).cloned().collect()
}

/// They ask which parents these `blocks` name, and those of the bundles on either side.
pub fn parent_questions(import: &Import, blocks: &BlockSet) -> Vec<ReadChains> {
    let around = BundleSet::covering(blocks.ranges().iter().map(|it| BlockRange {
        start: it.start.saturating_sub(BUNDLE_BLOCKS),
        end: it.end + BUNDLE_BLOCKS,
    }));
    let pages = around.iter().chunks(lowered(BUNDLES_PER_PAGE));
    let ask = |bundles: BundleSet| {
        let children = bundles.ranges().iter().map(|it| BlockRange { end: it.end + 1, ..*it });
        ReadChains { as_parents: true, ..question(import, BundleSet::covering(children), blocks) }
    };
    pages.into_iter().map(|it| ask(it.collect())).collect()
}

fn identity(file: &SourceFile) -> (BlockRange, impl Ord + '_) {
    (file.blocks, (&file.key, file.version(), &file.bucket, &file.origin.chain))
}

fn with_rows(files: &[SourceFile]) -> impl Iterator<Item = &SourceFile> {
    files.iter().filter(|it| it.rows > 0)
}

/// The commands that store what one page has `found`.
pub fn batches(import: TableId, stamps: &Stamps, found: ChainsByBundle) -> Vec<Command> {
    let stamped = |(bundle, chains)| Some((stamps.at(bundle)?.census, bundle, chains));
    let batches = found.into_iter().filter_map(stamped).chunks(lowered(BUNDLES_PER_CHANGE));
    let batches = batches.into_iter().map(|it| NewHashes { import, bundles: it.collect() });
    batches.map(Command::RecordHashes).collect()
}

pub(crate) fn record(txn: &mut Txn, NewHashes { import, bundles }: &NewHashes) -> Result<()> {
    for bundles in bundles.chunk_by(|a, b| a.0 == b.0) {
        let key = keys::chain_index(*import, bundles[0].0);
        let mut index = match txn.find(&key)? {
            Some(index) => index,
            None => {
                let order = txn.find(&keys::last_chain_index())?.unwrap_or_default() + 1;
                txn.put(keys::last_chain_index(), &order);
                ChainIndex { order, ..ChainIndex::default() }
            }
        };
        for (census, bundle, chains) in bundles {
            for (chain, hashes) in &chains.0 {
                index.add(
                    chain,
                    ChainSpan { blocks: bundle.blocks(), has_hashes: !hashes.is_empty() },
                );
            }
            if chains.0.values().any(|it| !it.is_empty()) {
                txn.put(keys::block_hashes(*import, *census, *bundle), chains);
            }
        }
        txn.put(key, &index);
    }
    Ok(())
}

/// The named chains that have rows in a source's bundles from that block on.
pub fn chains_from(
    records: &dyn Records,
    source: &Table,
    from: u64,
) -> Result<BTreeSet<ChainName>> {
    let stamps = Stamps::load(records, source.id, source.version)?.within(&onwards(from));
    let indexes =
        records.find_many(stamps.iter().map(|(_, it)| keys::chain_index(source.id, it.census)))?;
    let each = stamps.iter().zip(indexes).flat_map(|((blocks, _), index)| {
        index
            .unwrap_or_default()
            .chains
            .into_iter()
            .filter(move |(_, it)| it.blocks.overlaps(blocks))
    });
    Ok(each.map(|(chain, _)| chain).filter(ChainName::names_one).collect())
}

/// The reorg that the hashes of these `changed` bundles show, against the `previous` version. Their
/// censuses then count it. Versions that agree on no block are of two chains.
///
/// It takes only blocks that the new version has `covered`: tables keep others until the user says so.
pub fn find_reorg(
    records: &dyn Records,
    previous: &Table,
    (covered, changed): (&BlockSet, &mut [NewCensus]),
) -> Result<Option<Retraction>> {
    let (id, former) = (previous.id, Stamps::load(records, previous.id, previous.version)?);
    let (mut stretches, mut tally) = (Vec::new(), Tally::default());
    let both =
        changed.iter().filter_map(|it| Some((it.bundle, former.at(it.bundle)?.census, it.id)));
    for page in both.collect_vec().chunks(lowered(BUNDLES_PER_CHANGE)) {
        let keys =
            page.iter().flat_map(|it| [it.1, it.2].map(|of| keys::block_hashes(id, of, it.0)));
        for (&(bundle, ..), (was, now)) in zip(page, records.find_many(keys)?.into_iter().tuples())
        {
            let Some((was, now)) = was.zip(now) else { continue };
            stretches.extend(orphaned(bundle, &was, &now));
            for (own, its) in was.0.into_iter().filter_map(|it| Some((it.1, now.0.get(&it.0)?))) {
                tally.add(&Tally::of(bundle, [own, its.clone()]));
            }
        }
    }
    let rehashed = BlockSet::from(stretches).intersection(covered);
    let Some(BlockRange { start, .. }) = rehashed.hull() else { return Ok(None) };
    let untouched = covered.bundles().difference(&changed.iter().map(|it| it.bundle).collect());
    if !tally.shows_one_chain() && !has_hashes(records, id, &former.within(&untouched))? {
        return Ok(None);
    }
    let reached = changed.iter_mut().filter(|it| rehashed.overlaps(it.bundle.blocks()));
    reached.for_each(|it| it.census.retractions += 1);
    let blocks = BlockRange { start, end: BlockSet::from(&former.bundles()).end() };
    let former = former.within(&rehashed.bundles());
    Ok(Some(Retraction { rehashed: Some(rehashed), former, ..Retraction::of(blocks) }))
}

/// Each stretch ends before the next block that has kept its hash.
fn orphaned(bundle: BundleId, was: &BundleChains, now: &BundleChains) -> Vec<BlockRange> {
    let (orphans, first) = (was.orphaned_by(now), bundle.first_block());
    let hashed = was.0.values().flat_map(|it| it.unpack().into_iter().positions(|it| it != 0));
    let hashed = hashed.sorted().collect_vec();
    let stretch = |it: &[usize]| {
        Some(BlockRange { start: first + *it.first()? as u64, end: first + *it.last()? as u64 + 1 })
    };
    hashed.split(|it| orphans.binary_search(it).is_err()).filter_map(stretch).collect()
}

fn has_hashes(records: &dyn Records, import: TableId, stamps: &Stamps) -> Result<bool> {
    let all =
        stamps.iter().flat_map(|(blocks, it)| blocks.bundles().map(move |at| (it.census, at)));
    let found = all.map(|(census, at)| records.find(&keys::block_hashes(import, census, at)));
    found.process_results(|mut all| all.any(|it| it.is_some()))
}
