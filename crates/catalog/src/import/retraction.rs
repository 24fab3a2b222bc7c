//! An import from a block on is an append to what is left of the source before that block.
//!
//! No reader could tell the retracted rows of a file from its others. So the import brings, beside the
//! new files, a copy of the earlier rows of each file that reaches past the block.

use std::collections::BTreeSet;

use rebundle_catalog_core::censuses::Stamps;
use rebundle_catalog_core::records::Table;
use rebundle_catalog_core::{PresentFiles, Records, Result, Retraction, censuses};
use rebundle_model::api::tables::{Import, ImportFlags};
use rebundle_model::chains::Divergence;
use rebundle_model::inspection::{CompareCopies, CountImport};
use rebundle_model::inspection_link::Asker;
use rebundle_model::table::{FileMark, Listing, SourceFile};
use rebundle_model::{BlockRange, BlockSet, BundleSet, Problem, TableId, TableName, list_ranges};
use rebundle_node::Caller;
use rebundle_sources::columns::may_be_stamp;
use rebundle_sources::is_same_file;
use rebundle_sources::names::{alone, reaches, span};

use super::forks::Versions;
use super::other_chains;
use crate::{Shared, stored};

/// A deeper reorg is more likely a mistyped number.
const MAX_BLOCKS_LOST: u64 = 1000;

/// Moves the copies from the `import` to the `previous` version, in the place of what is retracted.
pub async fn apply(
    shared: &Shared,
    caller: &Caller,
    (table, previous): (&Table, &mut Import),
    import: &mut Import,
    (from, flags): (u64, ImportFlags),
) -> Result<Retraction> {
    let (had, later) = (previous.listing.coverage(), BlockRange { start: from, end: u64::MAX });
    let lost = had.known.intersection(&later.into()).difference(&import.listing.coverage().blocks);
    if !flags.replace
        && lost.ranges().iter().map(|it| it.end - it.start).sum::<u64>() > MAX_BLOCKS_LOST
    {
        let (name, lost) = (&table.name, list_ranges(lost.ranges()));
        let message = format!("`{name}` would lose blocks {lost}, which is over {MAX_BLOCKS_LOST}");
        return Err(Problem::conflict(message)
            .hint("check `--from-block`, or pass `--replace` too if that is meant"));
    }
    let (id, name) = (table.id, &table.name);
    let earlier =
        stored::read(&shared.state, move |it| Retraction::brought_from(it, id, from)).await?;
    let lost = earlier.iter().fold(BlockSet::default(), |all, brought| {
        all.union(&lost_by_a_repeat(previous, import, (from, brought.as_deref())))
    });
    if !flags.replace && !is_a_followers_without_rows(import, from, flags) {
        refuse_repeat(name, from, &lost)?;
    }
    if !flags.allow_other_chain {
        other_chains::refuse_losses(shared, caller, table, [previous, import], from).await?;
    }
    let alone = alone(previous.listing.files.iter().filter(|it| reaches(it, from)));
    let alone = Some(alone.flat_map(SourceFile::marks).collect());
    let earlier = |it: &&SourceFile| it.rows > 0 && it.blocks.start < from;
    let originals = previous.listing.files.iter().filter(earlier).filter(|it| reaches(it, from));
    let copies = CompareCopies {
        originals: originals.cloned().collect(),
        copies: import.listing.files.iter().filter(earlier).cloned().collect(),
        columns: previous.columns.clone(),
        block_column: previous.block_column.clone(),
        blocks: BlockRange { start: 0, end: from }.into(),
    };
    let mut listings = [&mut previous.listing, &mut import.listing].map(std::mem::take);
    let apply = move |records: &dyn Records| {
        Ok((
            Retraction::apply((records, id), listings.each_mut(), from, |it| reaches(it, from))?,
            listings,
        ))
    };
    let ((retraction, changed), listings) = stored::read(&shared.state, apply).await?;
    [previous.listing, import.listing] = listings;

    let files = previous.listing.files.iter().filter(|it| changed.overlaps(it.blocks));
    let listing = Listing::whole(changed.clone(), files.cloned().collect());
    let (columns, block_column) = (previous.columns.clone(), previous.block_column.clone());
    let question = CountImport { import: Import { columns, block_column, listing } };
    let keys = super::keys_of(caller, shared.node.settings())?;
    let rows = shared.inspector.ask_with(keys, Asker::User(caller.name()), question).await?.rows;
    let source = table.clone();
    let bundles = BundleSet::covering([retraction.blocks]);
    let former = stored::read(&shared.state, move |it| {
        censuses::refuse_other_rows(it, &source, &changed, &rows, from)?;
        Ok(Stamps::load(it, id, source.version)?.within(&bundles))
    });
    let (former, uncompared) = (former.await?, compare(shared, caller, copies).await?);
    Ok(Retraction { alone, former, uncompared, ..retraction })
}

/// No file tells such an import from an earlier one at that block, but a follower has chosen it for the present source.
fn is_a_followers_without_rows(import: &Import, from: u64, flags: ImportFlags) -> bool {
    flags.followed && import.listing.files.iter().all(|it| it.rows == 0 || it.blocks.end <= from)
}

/// Refuses copies with other rows, and gives the bundles in which that cannot be known.
async fn compare(shared: &Shared, caller: &Caller, question: CompareCopies) -> Result<BundleSet> {
    let keys = super::keys_of(caller, shared.node.settings())?;
    let Divergence { unread, first_change, .. } =
        shared.inspector.ask_with(keys, Asker::User(caller.name()), question).await?;
    first_change.map_or(Ok(unread.bundles()), |block| {
        Err(Problem::conflict(format!(
            "the files have other rows of block {block} than the source"
        ))
        .hint(format!("if that block has changed too, pass `--from-block {block}`")))
    })
}

/// If it would take these blocks.
fn refuse_repeat(name: &TableName, from: u64, lost: &BlockSet) -> Result<()> {
    let Some(BlockRange { start, .. }) = lost.hull() else { return Ok(()) };
    let lost = list_ranges(lost.ranges());
    let option = if start > from { format!("--from-block {start}") } else { "--replace".into() };
    Err(Problem::conflict(format!(
        "`{name}` has had this reorg from block {from} already, and would now lose blocks {lost}"
    ))
    .hint(format!("go on with `--append`. If those blocks are orphaned too, pass `{option}`")))
}

/// A reorg's job may have extracted its files anew. Unless they are of another fork than the source,
/// they take none of the blocks that have come since.
pub async fn refuse_repeat_in_other_files(
    shared: &Shared,
    caller: &Caller,
    versions @ Versions { table, old, new, flags, .. }: &Versions<'_>,
    from: u64,
) -> Result<()> {
    let id = table.id;
    let earlier =
        stored::read(&shared.state, move |it| Retraction::brought_from(it, id, from)).await?;
    let earlier = earlier.last().filter(|_| !is_a_followers_without_rows(new, from, *flags));
    let Some(brought) = earlier.map(|it| it.as_deref().unwrap_or_default()) else {
        return Ok(());
    };
    let end = new.listing.files.iter().map(|it| span(it).end).fold(from, u64::max);
    let later = old
        .listing
        .files
        .iter()
        .filter(|it| it.rows > 0 && it.mark().is_none_or(|it| !brought.contains(&it)));
    let lost = BlockSet::from_iter(later.map(|it| it.blocks))
        .intersection(&BlockRange { start: end, end: u64::MAX }.into());
    let own = BlockRange { start: from, end }.into();
    if !lost.is_empty()
        && versions.compare(shared, caller, &own, may_be_stamp).await?.first_change.is_none()
    {
        refuse_repeat(&table.name, from, &lost)?;
    }
    Ok(())
}

/// The blocks that the `import` would take from the `previous` files, if it repeats a reorg from that block,
/// which `brought` these. It is no repeat if it has a file that neither knows.
fn lost_by_a_repeat(
    previous: &Import,
    import: &Import,
    (from, brought): (u64, Option<&[FileMark]>),
) -> BlockSet {
    let [old, new] = [previous, import]
        .map(|it| Vec::from_iter(it.listing.files.iter().filter(|it| it.blocks.end > from)));
    let has = |all: &[&SourceFile], file: &SourceFile| all.iter().any(|it| is_same_file(it, file));
    let is_in =
        |all: &[FileMark], file: &SourceFile| file.mark().is_some_and(|it| all.contains(&it));
    // The same rows under a name that begins earlier say that the blocks between are empty.
    let is_listed = |file: &SourceFile| {
        old.iter().any(|it| is_same_file(it, file) && span(it).start <= span(file).start)
    };
    let start = match brought {
        _ if new.iter().all(|it| is_listed(it) || is_in(brought.unwrap_or_default(), it)) => from,
        Some(_) => return BlockSet::default(),
        // Nothing tells whether it is one, so it may take no more blocks than it has.
        None => new.iter().map(|it| span(it).end).fold(from, u64::max),
    };
    let lost = old.iter().filter(|it| !has(&new, it) && !is_in(&import.listing.passed_over, it));
    BlockSet::from_iter(lost.map(|it| it.blocks))
        .intersection(&BlockRange { start, end: u64::MAX }.into())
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

/// For an append that has `passed` over retracted files, and would give a source this version. Such a
/// file may be an orphan, or have been retracted by mistake, or along with another partition.
pub async fn refuse_to_pass_over(
    shared: &Shared,
    (id, name): (TableId, &TableName),
    (import, stamps): (&Import, &Stamps),
    passed: Vec<FileMark>,
) -> Result<()> {
    if passed.is_empty() {
        return Ok(());
    }
    let files = &import.listing.files;
    let alone = BTreeSet::from_iter(alone(files.iter()).map(|it| (&it.bucket, &it.key)));
    let present = PresentFiles {
        marks: files.iter().flat_map(SourceFile::marks).collect(),
        blocks: import.listing.coverage().known,
        shared: files
            .iter()
            .filter(|it| !alone.contains(&(&it.bucket, &it.key)))
            .map(span)
            .collect(),
        stamps: stamps.clone(),
    };
    let find = move |it: &dyn Records| Retraction::unreplaced((it, id), &passed, &present);
    let lacking = stored::read(&shared.state, find).await?;
    lacking.hull().map_or(Ok(()), |BlockRange { start, .. }| {
        let blocks = list_ranges(lacking.ranges());
        Err(Problem::conflict(format!(
            "these files' rows of blocks {blocks} were retracted from `{name}`, and nothing shows \
             that others have taken their place"
        ))
        .hint(format!(
            "if they are orphans, leave their files out, as with `--only`. To bring them back, import \
             them and all other files from there on with `--from-block {start}`"
        )))
    })
}
