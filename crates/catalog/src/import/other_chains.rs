//! In a source of several chains, one chain's reorg takes no rows of another.

use std::collections::BTreeMap;
use std::iter::zip;

use futures::{StreamExt, TryStreamExt, stream};
use rebundle_catalog_core::records::Table;
use rebundle_catalog_core::{Result, block_hashes};
use rebundle_model::api::tables::Import;
use rebundle_model::chains::{ChainName, Fingerprint};
use rebundle_model::inspection::ReadChains;
use rebundle_model::inspection_link::Asker;
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, BlockSet, BundleSet, Problem};
use rebundle_node::Caller;
use rebundle_sources::names::span;

use crate::{Shared, stored};

const FILES_AT_ONCE: usize = 8;

/// The blocks in which each chain has rows.
type Chains = BTreeMap<ChainName, BTreeMap<u64, Fingerprint>>;

/// The `new` files must span each chain's blocks from that one on, unless its hashes show a reorg.
pub async fn refuse_losses(
    shared: &Shared,
    caller: &Caller,
    table: &Table,
    [old, new]: [&Import; 2],
    from: u64,
) -> Result<()> {
    let source = table.clone();
    let (all, recorded) = stored::read(&shared.state, move |it| {
        Ok((
            block_hashes::chains_from(it, &source, 0)?,
            block_hashes::chains_from(it, &source, from)?,
        ))
    })
    .await?;
    if all.len() < 2 {
        return Ok(());
    }
    let (old, new) =
        (read(shared, caller, old, from).await?, read(shared, caller, new, from).await?);
    let is_unread = old.iter().any(|it| it.1.is_empty());
    for chain @ ChainName(name) in &recorded {
        let [had, has] = [&old, &new].map(|files| {
            BTreeMap::from_iter(files.iter().filter_map(|it| it.1.get(chain)).flatten())
        });
        let spans = new.iter().filter_map(|(file, chains)| {
            let rows = BlockSet::of_blocks(chains.get(chain)?.keys().copied()).hull();
            if span(file) == file.blocks { rows } else { Some(span(file)) }
        });
        let lost = BlockSet::of_blocks(had.keys().map(|it| **it)).difference(&spans.collect());
        let is_forked = had.iter().any(|(block, was)| has.get(block).is_some_and(|it| it != was));
        let blocks = match lost.hull() {
            Some(blocks) if !is_forked => format!("of blocks {blocks}"),
            None if is_unread && has.is_empty() => format!("from block {from} on"),
            Some(_) | None => continue,
        };
        return Err(Problem::conflict(format!(
            "`{}` holds several chains, and chain `{name}` would lose its rows {blocks}", table.name
        ))
        .hint(format!(
            "add that chain's files from block {from} on, or pass `--allow-other-chain` if its rows are meant to go"
        )));
    }
    Ok(())
}

/// Of each file with rows from that block on. One that cannot be read has none.
async fn read(
    shared: &Shared,
    caller: &Caller,
    import: &Import,
    from: u64,
) -> Result<Vec<(SourceFile, Chains)>> {
    let keys = super::keys_of(caller, shared.node.settings())?;
    let none = block_hashes::question(import, BundleSet::default(), &BlockSet::default());
    let ask = |file: SourceFile| {
        let bundles =
            BundleSet::covering([BlockRange { start: from.max(file.blocks.start), ..file.blocks }]);
        let question =
            ReadChains { files: vec![file.clone()], bundles, marks_rows: true, ..none.clone() };
        let asked = shared.inspector.ask_with(keys.clone(), Asker::User(caller.name()), question);
        async move {
            let mut all = Chains::new();
            for (bundle, chains) in asked.await? {
                for (chain, hashes) in chains.0 {
                    let blocks = zip(bundle.first_block().., hashes.unpack());
                    all.entry(chain)
                        .or_default()
                        .extend(blocks.filter(|it| it.0 >= from && it.1 != 0));
                }
            }
            Ok((file, all))
        }
    };
    let files = import.listing.files.iter().filter(|it| it.rows > 0 && it.blocks.end > from);
    stream::iter(Vec::from_iter(files.cloned()))
        .map(ask)
        .buffered(FILES_AT_ONCE)
        .try_collect()
        .await
}
