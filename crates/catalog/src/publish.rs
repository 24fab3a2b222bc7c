//! Keeps a table with a lost or damaged file from being published, or restored over another.

pub mod checks;
pub mod rounds;

use futures::{StreamExt, TryStreamExt, stream};
use rebundle_catalog_core::records::Table;
use rebundle_catalog_core::{
    Result, Sighting, read, refuse_if_written_by_users, restore, summaries,
};
use rebundle_model::chains::ChainChanges;
use rebundle_model::inspection::{CheckFiles, Condition};
use rebundle_model::inspection_link::Asker;
use rebundle_model::job::DataFile;
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleId, BundleSet, Problem, ProblemKind, TableName, UserName};

use crate::comparisons::Compared;
use crate::file_checks::{LOOKUPS_AT_ONCE, has_etag};
use crate::{Shared, bucket, chains, erasure, listings, upgrade};

/// One failure among a table's many files does not end the check.
const TRIES: usize = 3;
/// Their files are checked together, and meanwhile hold a part of the budget that submits need too.
const BUNDLES_AT_ONCE: usize = 8192;

/// The table to publish and the one that it would replace, if both exist.
pub async fn both_tables(
    shared: &Shared,
    table: &TableName,
    name: &TableName,
) -> Result<Option<(Table, Table)>> {
    let (table, name) = (table.clone(), name.clone());
    shared.read(move |it| Ok(read::find_table(it, &table)?.zip(read::find_table(it, &name)?))).await
}

/// The guards of a publish that need workers or long reads, but for the checks that it would inherit.
pub async fn refuse_to_replace(
    shared: &Shared,
    user: &UserName,
    names: [&TableName; 2],
    (allow_shrink, allow_other_chain): (bool, bool),
) -> Result<()> {
    let changes = refuse_other_chain(shared, names, allow_other_chain).await?;
    refuse_if_damaged(shared, user, names, TableVersion::default()).await?;
    if !allow_shrink {
        erasure::refuse_to_publish(shared, user, names, changes, &mut Compared::new()).await?;
    }
    Ok(())
}

async fn refuse_other_chain(
    shared: &Shared,
    [table, name]: [&TableName; 2],
    allow_other_chain: bool,
) -> Result<ChainChanges> {
    upgrade::wait_for_name(shared, table).await?;
    upgrade::wait_for_name(shared, name).await?;
    chains::refuse_to_publish(shared, table, name, allow_other_chain).await
}

/// Looks up each file that the `table` has gained `since` a version, and gives their bundles. If another
/// table would give way to this one, workers read them too.
async fn refuse_if_damaged(
    shared: &Shared,
    user: &UserName,
    [table, name]: [&TableName; 2],
    since: TableVersion,
) -> Result<BundleSet> {
    let (subject, name) = (table.clone(), name.clone());
    let found = shared.read(move |records| {
        // Without one, the edit is refused, and says why.
        let Some(new) = chains::target(records, &subject)? else { return Ok(None) };
        let old = read::find_table(records, &name)?;
        // Such a refusal does not wait for a worker.
        for it in old.iter().flat_map(|old| [&new, old]) {
            refuse_if_written_by_users(records, it)?;
        }
        let gained = summaries::current(records, &new)?.into_iter().filter(|it| it.version > since);
        Ok(Some((BundleSet::covering(gained.map(|it| it.blocks)), new, old.is_some())))
    });
    let Some((mut left, new, is_read)) = found.await? else { return Ok(BundleSet::default()) };
    let mut gained = Vec::new();
    while let Some(page) = Some(left.take_first(BUNDLES_AT_ONCE)).filter(|it| !it.is_empty()) {
        let cost = listings::cost_of(&new, page.len());
        let _credit = shared.node.answers().credit(user, cost).await?;
        let (id, first, last) = (new.id, page.iter().next(), page.iter().next_back());
        let bundles = first.zip(last).map(|(first, last)| first..BundleId(last.0 + 1));
        let held =
            shared.read(move |records| match read::table_with_id(records, id)?.zip(bundles) {
                Some((it, bundles)) => {
                    read::partitions_with_files(records, &it, it.version, bundles)
                }
                None => Ok(Vec::new()),
            });
        let held = Vec::from_iter(held.await?.into_iter().filter(|it| it.version > since));
        gained.extend(held.iter().map(|it| it.job.bundle));
        let files = held.into_iter().filter_map(|it| it.content).flat_map(|it| it.files).collect();
        check(shared, Asker::User(user.clone()), table, files, is_read).await?;
    }
    Ok(gained.into_iter().collect())
}

/// For the restore of a publish. One that replaces no table is let through, since only a table with a
/// name can be repaired.
pub async fn refuse_damaged_predecessor(
    shared: &Shared,
    asker: Asker,
    name: &TableName,
) -> Result<()> {
    let subject = name.clone();
    let held = shared.read(move |records| match restore::predecessor(records, &subject)? {
        Some(old) => read::partitions_with_files(records, &old, old.version, read::EVERY_BUNDLE),
        None => Ok(Vec::new()),
    });
    let files =
        held.await?.into_iter().filter_map(|it| it.content).flat_map(|it| it.files).collect();
    check(shared, asker, name, files, false).await.map_err(|problem| match problem.kind {
        ProblemKind::Conflict => Problem::conflict(format!(
            "the earlier table cannot be put back: {}",
            problem.message
        ))
        .hint(format!(
            "nothing was changed; to repair it, first `rebundle publish {name} --as OTHER`, then \
             restore again and `rebundle verify {name}`"
        )),
        _ => problem,
    })
}

async fn check(
    shared: &Shared,
    asker: Asker,
    table: &TableName,
    files: Vec<DataFile>,
    is_read: bool,
) -> Result<()> {
    let looks = stream::iter(files).map(|file| look_up(shared, table, file, is_read));
    // Half of what the catalog allows itself, so that commits go on meanwhile.
    let due: Vec<_> = looks.buffer_unordered(LOOKUPS_AT_ONCE / 2).try_collect().await?;
    let due: Vec<_> = due.into_iter().flatten().collect();
    let question = |files| CheckFiles { files, counts_rows: false, patience: None };
    let conditions = shared.inspector.ask_in_batches(asker, due, |it| it.bytes, question).await?;
    conditions.into_iter().try_for_each(|(key, condition)| match condition {
        Condition::Sound => Ok(()),
        Condition::Damaged(flaw) => Err(damaged(table, &flaw)),
        Condition::Refused(why) => Err(damaged(table, &format!("{key} cannot be read: {why}"))),
    })
}

/// Gives the file back if it has to be read.
async fn look_up(
    shared: &Shared,
    table: &TableName,
    file: DataFile,
    is_read: bool,
) -> Result<Option<DataFile>> {
    let key = &file.key;
    for _ in 0..TRIES {
        let flaw = match shared.file_checks.sight(key, Sighting::StoreError).await {
            Sighting::Found { bytes, etag } if bytes == file.bytes => {
                return Ok((is_read || !has_etag(&file, &etag)).then_some(file));
            }
            Sighting::Found { .. } => format!("{key} has changed"),
            Sighting::Damaged(flaw) => flaw,
            Sighting::NotFound => format!("{key} is missing"),
            Sighting::Refused(why) => {
                return Err(Problem::conflict(format!("the store refuses to show {key}: {why}")));
            }
            Sighting::StoreError | Sighting::Pending | Sighting::Compared(_) => continue,
        };
        return Err(damaged(table, &flaw));
    }
    Err(bucket::failed(format_args!("no answer about {key}")))
}

pub fn damaged(table: &TableName, flaw: &str) -> Problem {
    Problem::conflict(format!("`{table}` is damaged: {flaw}"))
        .hint(format!("`rebundle verify {table}` prints the command that repairs it"))
}
