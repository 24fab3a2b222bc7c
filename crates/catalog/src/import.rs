//! What the catalog makes sure of before it records an import, whoever sent it.
//!
//! The checks are against the version of one snapshot. If the source changes after that, the
//! import's revision is out of date, and the core refuses it.

mod forks;
mod kept_rows;
mod other_chains;
pub mod pages;
mod retraction;

use std::collections::HashMap;

use rebundle_catalog_core::censuses::{self, CensusId};
use rebundle_catalog_core::records::Table;
use rebundle_catalog_core::{
    Command, Edit, PagedImport, Records, Renewal, Result, block_hashes, read, restore,
};
use rebundle_model::api::drafts::{Draft, DraftRequest};
use rebundle_model::api::tables::{Import, ImportFlags};
use rebundle_model::census::Recount;
use rebundle_model::inspection::{
    Abridged, CheckFooters, CheckImport, DraftImport, FindChecksums, Precheck, PrecheckFiles,
};
use rebundle_model::inspection_link::Asker;
use rebundle_model::{Problem, ProblemKind, TableId, TableName, layout, size};
use rebundle_node::settings::KeyPair;
use rebundle_node::{Caller, Settings};
use rebundle_sources::checksums::{self, Recorded};
use uuid::Uuid;

use self::forks::Versions;
use self::kept_rows::Workers;
use crate::inspector::batches;
use crate::{Shared, chains, listings, stored, upgrade};

/// Stores the censuses of the source's next version, and gives the edit that makes it.
pub async fn check(
    shared: &Shared,
    caller: &Caller,
    name: &TableName,
    mut import: Import,
    mut flags: ImportFlags,
) -> Result<Edit> {
    if flags.append && flags.replace {
        return Err(Problem::invalid("an import either appends or replaces").hint("choose one"));
    }
    // Files imported in place are never deleted, and a target's are.
    let mut files = import.listing.files.iter();
    if let Some(file) =
        files.find(|file| file.bucket == shared.bucket.name && layout::is_managed(&file.key))
    {
        let problem = Problem::invalid(format!("{} belongs to a table that runs write", file.key));
        return Err(problem.hint("a run can read that table by its name, with no import"));
    }
    let (table, mut previous) = current(shared, name).await?.unzip();
    let keep_from = previous.as_ref().and_then(|it| it.listing.keep_from);
    if let Some(from) = keep_from.filter(|from| flags.from_block.is_some_and(|it| it < *from)) {
        let message = format!("the blocks of `{name}` before {from} have been pruned");
        return Err(Problem::invalid(message).hint(format!("pass `--from-block {from}`")));
    }
    // A file is recognised by its checksums, and one in the store comes without them.
    add_checksums(shared, caller, &mut import, previous.as_ref()).await?;
    let (mut retraction, mut passed_over) = (None, Vec::new());
    let may_lose_blocks = flags.replace;
    let unretracted = flags.from_block.and_then(|_| previous.clone());
    if let Some(from) = flags.from_block {
        let previous = Import::to_retract(previous.as_mut(), name)?;
        let source = (table.as_ref().expect("it has a version"), previous);
        retraction =
            Some(retraction::apply(shared, caller, source, &mut import, (from, flags)).await?);
        (flags.append, flags.replace) = (true, false);
    } else if let Some(previous) = previous.as_ref().filter(|_| flags.append) {
        retraction::refuse_to_bring_back(previous, &import)?;
        passed_over = std::mem::take(&mut import.listing.passed_over);
    }
    if let Some(previous) = previous.as_ref().filter(|_| flags.append) {
        import = rebundle_sources::with_previous(import, previous)?;
    }
    keep_from.filter(|_| !import.is_lookup()).into_iter().for_each(|it| import.listing.prune(it));
    size::check_columns("the files'", &import.columns, size::MAX_TABLE_COLUMN_BYTES)?;
    let keys = keys_of(caller, shared.node.settings())?;
    let rehashed = previous.as_ref().map(|it| block_hashes::with_other_files([it, &import]));
    let uncompared = retraction.as_ref().map(|it| it.uncompared.clone());
    let rehashed = rehashed.unwrap_or_default().union(&uncompared.unwrap_or_default());
    let in_new_files = block_hashes::in_new_files(&import, previous.as_ref());
    let found = precheck(shared, caller, (&import, previous.as_ref()), flags).await?;
    let import = Abridged::new(import, previous.as_ref());
    let question = CheckImport { import, previous: previous.clone(), flags, found };
    let (import, recount) =
        shared.inspector.ask_with(keys.clone(), Asker::User(caller.name()), question).await?;
    let mut import = import.whole(previous.as_ref());
    let recount =
        Recount { rehashed, retracted: retraction.as_ref().map(|it| it.blocks), ..recount };
    let reader = (keys, Asker::User(caller.name()));
    crate::decimals::check_import(shared, reader.clone(), name, &mut import, previous.as_ref())
        .await?;

    let named = recount.vouching.whole.clone();
    let (new_table, coverage) = (TableId(Uuid::new_v4()), import.listing.coverage());
    let (id, census) = (table.as_ref().map_or(new_table, |it| it.id), CensusId(rand::random()));
    let source = (id, table.clone());
    let plan =
        move |it: &dyn Records| censuses::plan(it, table.as_ref(), &coverage, recount, census);
    let (mut changed, stamps) = stored::read(&shared.state, plan).await?;
    let new = stamps.within(&changed.iter().map(|it| it.bundle).collect());
    let pending = (!changed.is_empty()).then_some(census);
    if pending.is_some() {
        shared.inbox.command(Command::BeginCensus(id, census)).await?;
    }
    chains::record_hashes(shared, reader.clone(), id, &import, &new, &in_new_files).await?;
    retraction::refuse_to_pass_over(shared, (id, name), (&import, &stamps), passed_over).await?;
    let present = source.1.as_ref().zip(unretracted.as_ref().or(previous.as_ref()));
    let workers = Workers(shared, &reader);
    if let Some((table, old)) = present.filter(|_| !may_lose_blocks) {
        let versions = Versions { table, old, new: &import, stamps: &stamps };
        if let Some(from) = flags.from_block {
            retraction::refuse_repeat_in_other_files(shared, caller, &versions, from).await?;
        }
        kept_rows::refuse_losses(workers, &versions, &changed, flags.from_block).await?;
    }
    let last_sums = kept_rows::add_sums(workers, present, &import, &mut changed).await?;
    let mut renewal = Renewal::default();
    if let Some((table, old)) = present {
        let versions = Versions { table, old, new: &import, stamps: &stamps };
        (renewal, changed) =
            versions.renewal(shared, caller, (&mut retraction, named), changed).await?;
    }
    let (version, change) = ((&import, &stamps), (in_new_files, flags));
    chains::refuse_discontinuity(shared, reader, source, version, change).await?;
    shared.inbox.commands(censuses::batches(id, changed)).await?;
    let mut import = Box::new(tokio::task::block_in_place(|| PagedImport::new(import))?);
    (import.pending, import.retraction, import.renewal) = (pending, retraction, renewal);
    import.last_sums = last_sums;
    Ok(Edit::Import {
        name: name.clone(),
        import,
        stamps,
        new_table,
        data_bucket: shared.bucket.name.clone(),
    })
}

pub async fn draft(
    shared: &Shared,
    caller: &Caller,
    name: &TableName,
    request: DraftRequest,
) -> Result<Draft> {
    let keys = keys_of(caller, shared.node.settings())?;
    let question = DraftImport { request, previous: current(shared, name).await?.map(|it| it.1) };
    shared.inspector.ask_with(keys, Asker::User(caller.name()), question).await
}

async fn current(shared: &Shared, name: &TableName) -> Result<Option<(Table, Import)>> {
    upgrade::wait_for_name(shared, name).await?;
    let subject = name.clone();
    let previous = shared.read(move |records| {
        let found = read::find_table(records, &subject)?;
        found.map(|it| Ok((it, Import::try_from(read::files(records, &subject)?)?))).transpose()
    });
    previous.await
}

/// Shares between workers the files that have to be read whole. One that cannot be read is left as
/// it is, for the check of the import to say why.
async fn add_checksums(
    shared: &Shared,
    caller: &Caller,
    import: &mut Import,
    previous: Option<&Import>,
) -> Result<()> {
    let files = &mut import.listing.files;
    if files.iter().all(|it| !it.origin.chunk_crcs.is_empty()) {
        return Ok(());
    }
    let recorded = Recorded::of(previous);
    for file in files.iter_mut() {
        let known = recorded.find(&file.bucket, &file.key, &file.etag).cloned();
        checksums::inherit(file, known.as_ref());
    }
    let due = files.iter().filter(|it| it.origin.chunk_crcs.is_empty() || checksums::is_due(it));
    let questions = batches(due.cloned().collect(), |it| it.bytes).into_iter();
    let questions = questions.map(|files| FindChecksums { files }).collect();
    let keys = keys_of(caller, shared.node.settings())?;
    let read = shared.inspector.ask_all(keys, Asker::User(caller.name()), questions).await?;
    let read: HashMap<_, _> = read.iter().map(|it| ((&it.bucket, &it.key), it)).collect();
    for file in files {
        if let Some(read) = read.get(&(&file.bucket, &file.key)).copied() {
            file.footer_crc = file.footer_crc.or(read.footer_crc);
            file.origin.chunk_crcs.clone_from(&read.origin.chunk_crcs);
            file.origin.is_unverified = read.origin.is_unverified;
        }
    }
    Ok(())
}

/// Shares between workers the reading of the new files' rows, unless one would get them all.
async fn precheck(
    shared: &Shared,
    caller: &Caller,
    (import, previous): (&Import, Option<&Import>),
    flags: ImportFlags,
) -> Result<Option<Precheck>> {
    let batches = batches(rebundle_sources::precheck::due(import, previous), |it| it.bytes);
    if batches.len() < 2 {
        return Ok(None);
    }
    let questions = batches.into_iter().map(|files| PrecheckFiles {
        files,
        columns: import.columns.clone(),
        block_column: import.block_column.clone(),
        allow_duplicates: flags.allow_duplicates,
    });
    let (keys, asker) = (keys_of(caller, shared.node.settings())?, Asker::User(caller.name()));
    let found = shared.inspector.ask_all(keys, asker, questions.collect()).await?;
    Ok(tokio::task::block_in_place(|| found.into_iter().reduce(Precheck::merge)))
}

/// Refuses to undo an import if the files that it replaced have been overwritten or deleted since.
pub async fn check_earlier(shared: &Shared, caller: &Caller, name: &TableName) -> Result<()> {
    upgrade::wait_for_name(shared, name).await?;
    let _listings = listings::credit(shared, &caller.name(), name).await?;
    let subject = name.clone();
    let files = shared.read(move |records| restore::earlier_files(records, &subject)).await?;
    let (asker, question) = (Asker::User(caller.name()), |files| CheckFooters { files });
    match shared.inspector.ask_in_batches(asker, files, |_| 0, question).await?.first() {
        None => Ok(()),
        Some(problem) => {
            Err(Problem::conflict(format!("the earlier `{name}` cannot be read: {problem}"))
                .hint("nothing was restored; put those files back in the store, and import them"))
        }
    }
}

/// Workers will read the files for the caller, so the caller's own keys must be able to. The
/// operator's are the workers'.
fn keys_of(caller: &Caller, settings: &Settings) -> Result<Option<KeyPair>> {
    if *caller == Caller::Operator {
        return Ok(None);
    }
    let keys = settings.read_only_store.clone().ok_or_else(|| {
        Problem::new(ProblemKind::Forbidden, "the catalog does not know what analysts may read")
            .hint("the operator puts their keys under `[read_only_store]` in its settings")
    })?;
    Ok(Some(keys))
}
