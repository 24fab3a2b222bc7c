//! What the catalog makes sure of before it records an import, whoever sent it.
//!
//! The checks are against the version of one snapshot. If the source changes after that, the
//! import's revision is out of date, and the core refuses it.

mod forks;
mod kept_rows;
pub mod ledger;
mod other_chains;
pub mod pages;
mod recall;
mod retraction;
pub mod tip;

use std::collections::{HashMap, HashSet};

use rebundle_catalog_core::censuses::{self, CensusId, NewCensus};
use rebundle_catalog_core::records::Table;
use rebundle_catalog_core::{
    Command, Edit, PagedImport, Records, Renewal, Result, block_hashes, read, restore,
};
use rebundle_model::api::drafts::{Draft, DraftOptions, DraftRequest};
use rebundle_model::api::tables::{Import, ImportFlags};
use rebundle_model::census::Recount;
use rebundle_model::inspection::{
    self, Abridged, CheckFooters, CheckImport, DraftImport, EXAMINED_AT_ONCE, FindChecksums,
};
use rebundle_model::inspection_link::Asker;
use rebundle_model::table::SourceFile;
use rebundle_model::{BundleSet, Problem, ProblemKind, TableId, TableName, layout, size};
use rebundle_node::settings::KeyPair;
use rebundle_node::{Caller, Settings};
use rebundle_sources::checksums::{self, Recorded};
use rebundle_sources::tip::is_beyond;
use uuid::Uuid;

use self::forks::Versions;
use self::kept_rows::Workers;
use self::ledger::Ledger;
use self::tip::Earlier;
use crate::inspector::batches;
use crate::{Shared, chains, listings, stored, upgrade};

/// Stores the censuses of the source's next version, and gives the edit that makes it.
pub async fn check(
    shared: &Shared,
    caller: &Caller,
    name: &TableName,
    (import, flags): (Import, ImportFlags),
    ledger: &mut Ledger,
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
    // Whether a file may be passed over depends on all the others.
    let is_append =
        flags.from_block.is_some() || flags.append && import.listing.passed_over.is_empty();
    if is_append
        && let Some((table, tip, earlier)) = tip::of(shared, name).await?
        && is_beyond(&import, &tip, earlier.from(), flags.from_block)
        && !earlier.may_have_any(&import.listing.files)
    {
        let source = (Some((table, tip)), Some(earlier));
        let checked =
            check_against(shared, (caller, name), (import.clone(), flags), source, ledger).await;
        if is_settled(&checked) {
            return checked;
        }
    }
    let source = (current(shared, name).await?, None);
    check_against(shared, (caller, name), (import, flags), source, ledger).await
}

/// Only the whole source can refuse.
fn is_settled<T>(by_tip: &Result<T>) -> bool {
    !by_tip
        .as_ref()
        .is_err_and(|it| matches!(it.kind, ProblemKind::Invalid | ProblemKind::Conflict))
}

fn require_within_tip(is_so: bool) -> Result<()> {
    is_so.then_some(()).ok_or_else(|| Problem::conflict("it changes more than the source's tip"))
}

/// The `present` version has only its tip, if there are `earlier` files.
async fn check_against(
    shared: &Shared,
    (caller, name): (&Caller, &TableName),
    (mut import, mut flags): (Import, ImportFlags),
    (present, earlier): (Option<(Table, Import)>, Option<Earlier>),
    ledger: &mut Ledger,
) -> Result<Edit> {
    let (table, mut previous) = present.unzip();
    let keep_from = previous.as_ref().and_then(|it| it.listing.keep_from);
    if let Some(from) = keep_from.filter(|from| flags.from_block.is_some_and(|it| it < *from)) {
        let message = format!("the blocks of `{name}` before {from} have been pruned");
        return Err(Problem::invalid(message).hint(format!("pass `--from-block {from}`")));
    }
    // A file is recognised by its checksums, and one in the store comes without them.
    examine(shared, (caller, name), (&mut import, previous.as_ref()), ledger).await?;
    let ledger = &*ledger;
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
    let facts = ledger.of_all(import.unshared(previous.as_ref())[0]);
    let import = Abridged::new(import, previous.as_ref());
    let question = CheckImport { import, previous: previous.clone(), flags, facts };
    let (import, recount) =
        shared.inspector.ask_with(keys.clone(), Asker::User(caller.name()), question).await?;
    let mut import = import.whole(previous.as_ref());
    let recount =
        Recount { rehashed, retracted: retraction.as_ref().map(|it| it.blocks), ..recount };
    let reader = (keys, Asker::User(caller.name()));
    crate::decimals::check_import(shared, reader.clone(), name, &mut import, previous.as_ref())
        .await?;

    let (named, withdrawn) = (recount.vouching.whole.clone(), recount.withdrawn.hull());
    let (new_table, coverage) = (TableId(Uuid::new_v4()), import.listing.coverage());
    let (id, census) = (table.as_ref().map_or(new_table, |it| it.id), CensusId(rand::random()));
    let source = (id, table.clone());
    let plan =
        move |it: &dyn Records| censuses::plan(it, table.as_ref(), &coverage, recount, census);
    let (mut changed, stamps) = stored::read(&shared.state, plan).await?;
    // A lake's snapshot is judged by its counts, so the files that it rewrites may have any values.
    let [came, gone] = import.unshared(previous.as_ref());
    if import.listing.files.iter().any(|it| it.origin.projection.is_some()) {
        let came: HashSet<_> = came.iter().map(|it| (&it.key, it.version())).collect();
        let gone = gone.iter().filter(|it| !came.contains(&(&it.key, it.version())));
        censuses::begin_lines(&mut changed, &BundleSet::covering(gone.map(|it| it.blocks)));
    }
    let replaced = retraction.as_ref().filter(|_| may_lose_blocks).map(|it| it.blocks);
    censuses::begin_lines(&mut changed, &BundleSet::covering(replaced));
    if let Some((Earlier { witnesses, end, .. }, tip)) = earlier.as_ref().zip(previous.as_ref()) {
        let (files, is_later) =
            (&import.listing.files, |it: &NewCensus| it.bundle.first_block() >= *end);
        require_within_tip(files.starts_with(witnesses) && files.len() > witnesses.len())?;
        require_within_tip(withdrawn.is_none_or(|it| it.start >= *end))?;
        require_within_tip(import.columns == tip.columns && changed.iter().all(is_later))?;
    }
    let new = stamps.within(&changed.iter().map(|it| it.bundle).collect());
    let pending = (!changed.is_empty()).then_some(census);
    if pending.is_some() {
        shared.inbox.command(Command::BeginCensus(id, census)).await?;
    }
    chains::record_hashes((shared, ledger), reader.clone(), id, &import, &new, &in_new_files)
        .await?;
    retraction::refuse_to_pass_over(shared, (id, name), (&import, &stamps), passed_over).await?;
    let present = source.1.as_ref().zip(unretracted.as_ref().or(previous.as_ref()));
    let workers = Workers(shared, &reader, ledger);
    if let Some((table, old)) = present.filter(|_| !may_lose_blocks) {
        let versions = Versions { table, old, new: &import, stamps: &stamps, flags };
        if let Some(from) = flags.from_block {
            retraction::refuse_repeat_in_other_files(shared, caller, &versions, from).await?;
        }
        kept_rows::refuse_losses(workers, &versions, &changed, flags.from_block).await?;
    }
    let last_sums = kept_rows::add_sums(workers, present, &import, &mut changed).await?;
    let mut renewal = Renewal::default();
    if let Some((table, old)) = present {
        let versions = Versions { table, old, new: &import, stamps: &stamps, flags };
        (renewal, changed) =
            versions.renewal(shared, caller, (&mut retraction, named), changed).await?;
        if flags.replace {
            let forked = retraction.as_ref().map(|it| it.taken()).unwrap_or_default();
            kept_rows::replace_lines(workers, &versions, &forked, &mut changed).await?;
        }
    }
    let (version, change) = ((&import, &stamps), (in_new_files, flags));
    chains::refuse_discontinuity((shared, ledger), reader, source, version, change).await?;
    shared.inbox.independent_commands(censuses::batches(id, changed)).await?;
    let (before, witnesses) = earlier.map(|it| (it.pages, it.witnesses.len())).unwrap_or_default();
    import.listing.files.drain(..witnesses);
    let mut import = Box::new(tokio::task::block_in_place(|| PagedImport::after(&before, import))?);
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
    let tip =
        async { if request.options.flags.append { tip::of(shared, name).await } else { Ok(None) } };
    let (tip, mut ledger) = tokio::join!(tip, Ledger::load(&shared.bucket, (caller, name)));
    if let Some((_, tip, earlier)) = tip?.filter(|it| !it.2.may_have_any(&request.unread_files())) {
        let drafted =
            draft_against(shared, (caller, name), request.clone(), Some(tip.clone()), &mut ledger)
                .await;
        let drafted = drafted.and_then(|it| {
            require_within_tip(is_beyond(&it.import, &tip, earlier.from(), None)).map(|()| it)
        });
        if is_settled(&drafted) {
            return drafted;
        }
    }
    let previous = current(shared, name).await?.map(|it| it.1);
    draft_against(shared, (caller, name), request, previous, &mut ledger).await
}

async fn draft_against(
    shared: &Shared,
    (caller, name): (&Caller, &TableName),
    request: DraftRequest,
    previous: Option<Import>,
    ledger: &mut Ledger,
) -> Result<Draft> {
    let keys = keys_of(caller, shared.node.settings())?;
    let files = unrecorded(request.unread_files(), previous.as_ref());
    ledger.examine(shared, (caller, name), files.clone(), (&request.options, None)).await?;
    let question = DraftImport { request, previous, facts: ledger.of_all(&files) };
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

/// Those that the `previous` version has no checksums of. To read any other again would record its damage.
fn unrecorded(mut files: Vec<SourceFile>, previous: Option<&Import>) -> Vec<SourceFile> {
    let recorded = Recorded::of(previous);
    files.retain(|it| recorded.find(&it.bucket, &it.key, &it.etag).is_none());
    files
}

/// Has workers examine the new files that they have yet to, and gives those their checksums. A few that come
/// with theirs have been read by their importer, and their check takes less than a fetch.
async fn examine(
    shared: &Shared,
    owner: (&Caller, &TableName),
    (import, previous): (&mut Import, Option<&Import>),
    ledger: &mut Ledger,
) -> Result<()> {
    let new = unrecorded(import.listing.files.clone(), previous);
    let ids = HashSet::<_>::from_iter(new.iter().map(SourceFile::id));
    let due = Vec::from_iter(new.into_iter().filter(|it| ledger.of(it).is_none()));
    let is_long =
        inspection::batches(due.iter().collect(), EXAMINED_AT_ONCE, |it| it.bytes).len() > 1;
    if is_long || due.iter().any(|it| it.rows > 0 && it.origin.chunk_crcs.is_empty()) {
        let flags = ImportFlags { append: true, ..ImportFlags::default() };
        let options = DraftOptions { flags, ..DraftOptions::default() };
        ledger.examine(shared, owner, due, (&options, Some(import))).await?;
    }
    for file in import.listing.files.iter_mut().filter(|it| it.origin.chunk_crcs.is_empty()) {
        if let Some(facts) = ledger.of(file).filter(|_| ids.contains(&file.id())) {
            file.footer_crc.get_or_insert(facts.footer_crc);
            file.origin.chunk_crcs.clone_from(&facts.chunk_crcs);
        }
    }
    Ok(())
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
