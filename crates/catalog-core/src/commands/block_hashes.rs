//! Stores the block hashes that go with an import's censuses.
//!
//! They are read a page at a time, so that no message or process holds those of a whole chain, and
//! are stored before the change that makes their censuses count.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::api::tables::Import;
use rebundle_model::chains::{BundleChains, ChainsByBundle};
use rebundle_model::inspection::ReadChains;
use rebundle_model::table::SourceFile;
use rebundle_model::{BundleId, BundleSet, TableId};

use crate::state::censuses::{CensusId, Stamps};
use crate::state::chains::ChainSpan;
use crate::state::keys;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::{Command, Result};

/// About 22 MB, if each block has a hash.
const BUNDLES_PER_PAGE: usize = 4096;
/// About 1 MB.
const BUNDLES_PER_CHANGE: usize = 200;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewHashes {
    import: TableId,
    bundles: Vec<(CensusId, BundleId, BundleChains)>,
}

/// The bundles whose files differ. They may be of another fork though their counts are equal.
pub fn with_other_files(versions: [&Import; 2]) -> BundleSet {
    let [a, b] = versions.map(|version| {
        BTreeSet::from_iter(
            with_rows(version)
                .map(|it| (it.blocks, &it.key, &it.etag, &it.bucket, &it.origin.chain)),
        )
    });
    BundleSet::covering(a.symmetric_difference(&b).map(|it| it.0))
}

/// Those of the bundles with these `stamps` in which `import` may have rows.
pub fn pages(import: &Import, stamps: &Stamps) -> Vec<BundleSet> {
    let spanned = BundleSet::covering(with_rows(import).map(|it| it.blocks));
    let bundles = stamps.bundles().intersection(&spanned);
    bundles.iter().chunks(BUNDLES_PER_PAGE).into_iter().map(Iterator::collect).collect()
}

pub fn question(import: &Import, bundles: BundleSet) -> ReadChains {
    ReadChains {
        files: with_rows(import).filter(|it| bundles.overlaps(it.blocks)).cloned().collect(),
        columns: import.columns.clone(),
        block_column: import.block_column.clone(),
        bundles,
    }
}

fn with_rows(import: &Import) -> impl Iterator<Item = &SourceFile> {
    import.listing.files.iter().filter(|it| it.rows > 0)
}

/// The commands that store what one page has `found`.
pub fn batches(import: TableId, stamps: &Stamps, found: ChainsByBundle) -> Vec<Command> {
    let stamped = |(bundle, chains)| Some((stamps.at(bundle)?.census, bundle, chains));
    let batches = found.into_iter().filter_map(stamped).chunks(BUNDLES_PER_CHANGE);
    let batches = batches.into_iter().map(|it| NewHashes { import, bundles: it.collect() });
    batches.map(Command::RecordHashes).collect()
}

pub(crate) fn record(txn: &mut Txn, NewHashes { import, bundles }: &NewHashes) -> Result<()> {
    for bundles in bundles.chunk_by(|a, b| a.0 == b.0) {
        let key = keys::chain_index(*import, bundles[0].0);
        let mut index = txn.find(&key)?.unwrap_or_default();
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
