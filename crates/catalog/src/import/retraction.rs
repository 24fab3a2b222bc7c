//! An import from a block on is an append to what is left of the source before that block.
//!
//! No reader could tell the retracted rows of a file from its others. So the import brings, beside the
//! new files, a copy of the earlier rows of each file that reaches past the block.

use rebundle_catalog_core::records::Table;
use rebundle_catalog_core::{Result, Retraction, censuses};
use rebundle_model::api::tables::Import;
use rebundle_model::inspection::CountImport;
use rebundle_model::inspection_link::Asker;
use rebundle_model::table::{Listing, SourceFile};
use rebundle_model::{BlockRange, BlockSet, BundleSet, Problem, list_ranges};
use rebundle_node::Caller;
use rebundle_sources::names::reaches;

use crate::{Shared, stored};

/// A deeper reorg is more likely a mistyped number.
const MAX_BLOCKS_LOST: u64 = 1000;

/// Moves the copies from the `import` to the `previous` version, in the place of what is retracted.
pub async fn apply(
    shared: &Shared,
    caller: &Caller,
    (table, previous): (&Table, &mut Import),
    import: &mut Import,
    (from, may_lose): (u64, bool),
) -> Result<Retraction> {
    let (had, later) = (previous.listing.coverage(), BlockRange { start: from, end: u64::MAX });
    let lost = had.known.intersection(&later.into()).difference(&import.listing.coverage().blocks);
    if !may_lose && lost.ranges().iter().map(|it| it.end - it.start).sum::<u64>() > MAX_BLOCKS_LOST
    {
        let (name, lost) = (&table.name, list_ranges(lost.ranges()));
        let message = format!("`{name}` would lose blocks {lost}, which is over {MAX_BLOCKS_LOST}");
        return Err(Problem::conflict(message)
            .hint("check `--from-block`, or pass `--replace` too if that is meant"));
    }
    let is_earlier = |it: &mut SourceFile| it.blocks.start < from;
    let copies = Vec::from_iter(import.listing.files.extract_if(.., is_earlier));
    if let Some(SourceFile { key, .. }) = copies.iter().find(|it| it.blocks.end > from) {
        return Err(Problem::invalid(format!(
            "{key} has rows both before block {from} and from it on"
        ))
        .hint("cut it there, as `rebundle import --from-block` does"));
    }
    let gone = previous.listing.retract(from, |it| reaches(it, from), copies.clone());

    let earlier = BlockSet::from(BlockRange { start: 0, end: from });
    let changed = gone.iter().chain(&copies).map(|it| it.blocks).collect::<BlockSet>();
    let changed: BundleSet = changed.intersection(&earlier).bundles();
    let files = previous.listing.files.iter().filter(|it| changed.overlaps(it.blocks));
    let listing = Listing::whole(changed.clone(), files.cloned().collect());
    let (columns, block_column) = (previous.columns.clone(), previous.block_column.clone());
    let question = CountImport { import: Import { columns, block_column, listing } };
    let keys = super::keys_of(caller, shared.node.settings())?;
    let rows = shared.inspector.ask_with(keys, Asker::User(caller.name()), question).await?.rows;
    let source = table.clone();
    stored::read(&shared.state, move |it| {
        censuses::refuse_other_rows(it, &source, &changed, &rows, from)
    })
    .await?;

    let end = had.blocks.widened().hull().map_or(0, |it| it.end).max(from);
    let files =
        gone.iter().filter_map(SourceFile::mark).chain(import.listing.passed_over.drain(..));
    Ok(Retraction { blocks: BlockRange { start: from, end }, files: files.collect() })
}

/// The command passes such files over before it asks.
pub fn refuse_to_bring_back(previous: &Import, import: &Import) -> Result<()> {
    let Listing { files, passed_over, .. } = &previous.listing;
    let is_retracted = |file: &&SourceFile| {
        file.mark().is_some_and(|it| passed_over.contains(&it))
            && files.iter().all(|it| it.mark() != file.mark())
    };
    import.listing.files.iter().find(is_retracted).map_or(Ok(()), |SourceFile { key, .. }| {
        Err(Problem::conflict(format!("rows of {key} have been retracted"))
            .hint("leave it out, or import it with `--from-block`"))
    })
}
