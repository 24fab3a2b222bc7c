//! Keeps a table from being published under a name whose checks its rows fail, and an undo from
//! bringing such rows back afterwards.

use axum::extract::State;
use itertools::Itertools;
use rebundle_catalog_core::{Result, Unchecked, checks, read, unchecked_by_undo};
use rebundle_model::api::runs::Submit;
use rebundle_model::checks::{CheckRows, DROP_HINT, TableChecks};
use rebundle_model::hash_keys::SharedHashes;
use rebundle_model::inspection_link::Asker;
use rebundle_model::job::DataFile;
use rebundle_model::schema::Columns;
use rebundle_model::table::{SourceFile, TablePin};
use rebundle_model::worker_link::Failure;
use rebundle_model::{BundleId, BundleSet, Problem, ProblemKind, RunSeq, TableName, UserName};
use rebundle_node::http::Json;
use rebundle_node::{ApiResult, Caller, now};

use crate::{Shared, hash_keys, publish};

/// With `only`, the other bundles have passed already.
pub async fn refuse_to_publish(
    shared: &Shared,
    user: UserName,
    [table, name]: [&TableName; 2],
    only: Option<&BundleSet>,
) -> Result<()> {
    let Some((new, old)) = publish::both_tables(shared, table, name).await? else { return Ok(()) };
    let gains_blocks = old.pin().is_lookup();
    let checks = shared.read(move |records| checks::kept(records, &old)).await?;
    let pin = new.pin();
    let (Columns::Target(columns), false) = (pin.columns.clone(), checks.is_empty()) else {
        return Ok(());
    };
    if gains_blocks {
        let (heir, keys) = (new.clone(), checks.clone());
        shared.read(move |it| checks::refuse_keys_of_totals(it, &heir, &keys)).await?;
    }
    let bucket = shared.bucket.name.clone();
    let listing = shared.read(move |it| read::listing(it, new.id, new.version, &bucket)).await?;

    // Bundles that share a hash may share a key, so they are read together.
    let hashes = checks.hash_keys(&pin.block_column).map(|key| (pin.clone(), key[0].clone()));
    let hashes = SharedHashes { user: user.clone(), columns: hashes.collect(), within: None };
    let linked = hash_keys::shared(shared, &hashes).await?.bundles;
    let group = |file: &SourceFile| {
        Some(BundleId::of_block(file.blocks.start)).filter(|it| !linked.contains(*it))
    };
    let groups = listing.files.into_iter().into_group_map_by(group);
    let groups = groups.into_iter().sorted_by_key(|it| it.0).map(|it| it.1);
    let is_due = |it: &SourceFile| only.is_none_or(|only| only.overlaps(it.blocks));
    let groups = groups.filter(|files| files.iter().any(is_due));
    // Even a table without rows must have the columns that the checks name.
    let groups = groups.pad_using(1, |_| Vec::new()).collect();

    let checks = TableChecks { checks, columns, block_column: pin.block_column, now: now().wall };
    let Some(flaw) = first_flaw(shared, user, checks, groups).await? else { return Ok(()) };
    Err(Problem::conflict(format!("`{table}` does not pass the checks of `{name}`: {flaw}"))
        .hint(format!("correct `{table}` first; {DROP_HINT}")))
}

/// Only the scheduler calls it, before it records a rollback or a restore.
pub async fn before_undo(
    State(shared): State<Shared>,
    caller: Caller,
    Json((user, seq, undo)): Json<(UserName, Option<RunSeq>, Submit)>,
) -> ApiResult<()> {
    caller.require_scheduler()?;
    let unchecked = shared.read(move |it| unchecked_by_undo(it, &undo, seq)).await?;
    let Some(Unchecked { table, checks, groups }) = unchecked else { return Ok(Json(())) };
    let TablePin { name, columns: Columns::Target(columns), block_column, .. } = table.pin() else {
        unreachable!("a run wrote to a source")
    };
    let as_source =
        |files: Vec<DataFile>| files.iter().map(|it| it.as_source(&shared.bucket.name)).collect();
    let checks = TableChecks { checks, columns, block_column, now: now().wall };
    let flaw =
        first_flaw(&shared, user, checks, groups.into_iter().map(as_source).collect()).await?;
    let Some(flaw) = flaw else { return Ok(Json(())) };
    let message = format!(
        "the earlier rows do not pass the checks that `{name}` has kept since its publish: {flaw}"
    );
    let hint =
        "nothing was changed; if you want those rows, run their function with `--drop-checks`";
    Err(Problem::conflict(message).hint(hint).into())
}

async fn first_flaw(
    shared: &Shared,
    user: UserName,
    checks: TableChecks,
    groups: Vec<Vec<SourceFile>>,
) -> Result<Option<String>> {
    let question = |groups| CheckRows { checks: checks.clone(), groups, repeats_in: None };
    let bytes = |files: &Vec<SourceFile>| files.iter().map(|it| it.bytes).sum();
    let found = shared.inspector.ask_in_batches(Asker::User(user), groups, bytes, question).await;
    match found.map(|failures| failures.into_iter().next()) {
        Ok(failure) => Ok(failure
            .map(|Failure { cause, detail }| [Some(cause), detail].iter().flatten().join(": "))),
        Err(problem) if problem.kind == ProblemKind::Invalid => Ok(Some(problem.message)),
        Err(problem) => Err(problem),
    }
}
