//! What the catalog makes sure of before it records an import, whoever sent it.
//!
//! The checks are against the version of one snapshot. If the source changes after that, the
//! import's revision is out of date, and the core refuses it.

use rebundle_catalog_core::censuses::{self, CensusId};
use rebundle_catalog_core::{Edit, Records, Result, read, restore};
use rebundle_model::api::tables::{Import, ImportFlags};
use rebundle_model::inspection::CheckImport;
use rebundle_model::inspection_link::Asker;
use rebundle_model::{Problem, ProblemKind, TableId, TableName, layout, size};
use rebundle_node::settings::KeyPair;
use rebundle_node::{Caller, Settings};
use rebundle_sources::steps::concurrently;
use rebundle_sources::stores;
use uuid::Uuid;

use crate::{Shared, late_counts, listings, stored};

/// Stores the censuses of the source's next version, and gives the edit that makes it.
pub async fn check(
    shared: &Shared,
    caller: &Caller,
    name: &TableName,
    mut import: Import,
    flags: ImportFlags,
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
    late_counts::wait_for_name(shared, name).await?;
    let subject = name.clone();
    let previous = shared.read(move |records| {
        let found = read::find_table(records, &subject)?;
        found.map(|it| Ok((it, Import::try_from(read::files(records, &subject)?)?))).transpose()
    });
    let (table, previous) = previous.await?.unzip();
    if let Some(previous) = previous.as_ref().filter(|_| flags.append) {
        import = rebundle_sources::with_previous(import, previous)?;
    }
    size::check_columns("the files'", &import.columns, size::MAX_TABLE_COLUMN_BYTES)?;
    let keys = keys_of(caller, shared.node.settings())?;
    let question = CheckImport { import, previous, flags };
    let (import, recount) =
        shared.inspector.ask_with(keys, Asker::User(caller.name()), question).await?;

    let (new_table, coverage) = (TableId(Uuid::new_v4()), import.listing.coverage());
    let (id, census) = (table.as_ref().map_or(new_table, |it| it.id), CensusId(rand::random()));
    let plan =
        move |it: &dyn Records| censuses::plan(it, table.as_ref(), &coverage, recount, census);
    let (changed, stamps) = stored::read(&shared.state, plan).await?;
    shared.inbox.commands(censuses::batches(id, changed)).await?;
    Ok(Edit::Import {
        name: name.clone(),
        import: Box::new(import),
        stamps,
        new_table,
        data_bucket: shared.bucket.name.clone(),
    })
}

/// Refuses to undo an import if the files that it replaced have been overwritten or deleted since.
pub async fn check_earlier(shared: &Shared, caller: &Caller, name: &TableName) -> Result<()> {
    late_counts::wait_for_name(shared, name).await?;
    let _listings = listings::credit(shared, &caller.name(), name).await?;
    let subject = name.clone();
    let files = shared.read(move |records| restore::earlier_files(records, &subject)).await?;
    let look = |input| async move { Ok(stores::footer(&input).await.map(drop)?) };
    let looked =
        concurrently(stores::inputs(&shared.node.settings().store, files)?, || (), look).await;
    looked.map(drop).map_err(|error| match problem_of(error) {
        problem if problem.kind == ProblemKind::Unavailable => problem,
        problem => Problem::conflict(format!("the earlier `{name}` cannot be read: {problem}"))
            .hint("nothing was restored; put those files back in the store, and import them"),
    })
}

fn problem_of(error: anyhow::Error) -> Problem {
    error.downcast().unwrap_or_else(|error| Problem::unavailable(format!("{error:#}")))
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
