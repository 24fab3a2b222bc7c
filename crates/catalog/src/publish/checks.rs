//! Keeps a table from being published under a name whose checks its rows fail.

use itertools::Itertools;
use rebundle_catalog_core::{Result, checks, read};
use rebundle_model::checks::{CheckRows, DROP_HINT, TableChecks};
use rebundle_model::hash_keys::SharedHashes;
use rebundle_model::inspection_link::Asker;
use rebundle_model::schema::Columns;
use rebundle_model::table::SourceFile;
use rebundle_model::worker_link::Failure;
use rebundle_model::{BundleId, Problem, ProblemKind, TableName, UserName};
use rebundle_node::now;

use crate::{Shared, hash_keys, publish};

pub async fn refuse_to_publish(
    shared: &Shared,
    user: UserName,
    table: &TableName,
    name: &TableName,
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
    // Even a table without rows must have the columns that the checks name.
    let groups = groups.pad_using(1, |_| Vec::new()).collect();

    let checks = TableChecks { checks, columns, block_column: pin.block_column, now: now().wall };
    let question = |groups| CheckRows { checks: checks.clone(), groups, repeats_in: None };
    let bytes = |files: &Vec<SourceFile>| files.iter().map(|it| it.bytes).sum();
    let found = shared.inspector.ask_in_batches(Asker::User(user), groups, bytes, question).await;
    let flaw = match found.map(|failures| failures.into_iter().next()) {
        Ok(None) => return Ok(()),
        Ok(Some(Failure { cause, detail })) => [Some(cause), detail].iter().flatten().join(": "),
        Err(problem) if problem.kind == ProblemKind::Invalid => problem.message,
        Err(problem) => return Err(problem),
    };
    Err(Problem::conflict(format!("`{table}` does not pass the checks of `{name}`: {flaw}"))
        .hint(format!("correct `{table}` first; {DROP_HINT}")))
}
