//! The catalog's part when an unfinished run is checked under a new meaning of its language.

use rebundle_model::catalog_link::{CommittedPage, CommittedRows};
use rebundle_model::digest::DigestKey;
use rebundle_model::job::Outcome;
use rebundle_model::table::TablePin;
use rebundle_model::{BundleId, JobId, RunId};

use crate::Result;
use crate::commands::unchanged;
use crate::state::records::Jobs;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::writers::{Act, Recipe};
use crate::state::{keys, load};

const BUNDLES_PER_PAGE: usize = 1000;

pub fn committed(
    txn: &mut Txn,
    run: &RunId,
    from: BundleId,
    fresh_key: Option<DigestKey>,
) -> Result<CommittedPage> {
    let sources = unchanged_sources(txn, run)?;
    let onwards = keys::jobs_in(run, from..BundleId(u64::MAX));
    let page = txn.first(onwards, BUNDLES_PER_PAGE)?;
    let next = page.get(BUNDLES_PER_PAGE - 1).map(|last| BundleId(last.bundle.0 + 1));
    let rows = |Jobs { bundle, mut generations, .. }| {
        let job = generations.pop_if(|it| matches!(it.outcome, Outcome::Committed { .. }))?;
        let id = JobId { run: run.clone(), bundle, generation: generations.len() as u8 };
        let content = unchanged::committed_by(id, job);
        Some((bundle, CommittedRows { digest: content.digest(), files: content.files }))
    };
    let bundles = page.into_iter().filter_map(rows).collect();
    Ok(CommittedPage { key: unchanged::key(txn, fresh_key)?, bundles, sources, next })
}

/// As they are now, since the function may need what has been declared of them meanwhile.
fn unchanged_sources(txn: &Txn, id: &RunId) -> Result<Vec<TablePin>> {
    let (run, _) = load::run_and_progress(txn, id)?;
    let writer = txn.find(&keys::writer(run.opened.table, run.opened.seq))?;
    let mut sources = Vec::new();
    for input in writer.iter().flat_map(|it| it.inputs()) {
        let table = txn.find(&keys::table(input.id))?;
        let table = table.filter(|it| it.version == input.version && it.retains(it.version));
        sources.extend(table.map(|it| it.pin()));
    }
    Ok(sources)
}

pub fn take_meaning(txn: &mut Txn, id: &RunId) -> Result<()> {
    let (run, _) = load::run_and_progress(txn, id)?;
    let raise = |it: &mut Recipe| it.meaning = it.meaning.max(it.dialect.resumed_meaning());
    let key = keys::writer(run.opened.table, run.opened.seq);
    if let Some(mut writer) = txn.find(&key)?
        && let Act::Function(recipe) = &mut writer.act
    {
        raise(recipe);
        txn.put(key, &writer);
    }
    let key = keys::remake(run.opened.table, run.opened.seq);
    if let Some(mut remake) = txn.find(&key)? {
        remake.steps.iter_mut().for_each(|(_, it)| raise(it));
        txn.put(key, &remake);
    }
    Ok(())
}
