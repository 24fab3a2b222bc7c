//! The catalog's part when an unfinished run is checked under a new meaning of its language.

use rebundle_model::catalog_link::{CommittedPage, CommittedRows};
use rebundle_model::digest::DigestKey;
use rebundle_model::job::Outcome;
use rebundle_model::{BundleId, JobId, RunId};

use crate::Result;
use crate::commands::unchanged;
use crate::state::records::Jobs;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::writers::Act;
use crate::state::{keys, load};

const BUNDLES_PER_PAGE: usize = 1000;

pub fn committed(
    txn: &mut Txn,
    run: &RunId,
    from: BundleId,
    fresh_key: Option<DigestKey>,
) -> Result<CommittedPage> {
    let onwards = keys::jobs_of(run).starting_at(Some(keys::jobs(run, from).into()));
    let page = txn.first(onwards, BUNDLES_PER_PAGE)?;
    let next = page.get(BUNDLES_PER_PAGE - 1).map(|last| BundleId(last.bundle.0 + 1));
    let rows = |Jobs { bundle, mut generations, .. }| {
        let job = generations.pop_if(|it| matches!(it.outcome, Outcome::Committed { .. }))?;
        let id = JobId { run: run.clone(), bundle, generation: generations.len() as u8 };
        let content = unchanged::committed_by(id, job);
        Some((bundle, CommittedRows { digest: content.digest(), files: content.files }))
    };
    let bundles = page.into_iter().filter_map(rows).collect();
    Ok(CommittedPage { key: unchanged::key(txn, fresh_key)?, bundles, next })
}

pub fn take_meaning(txn: &mut Txn, id: &RunId, meaning: u32) -> Result<()> {
    let (run, _) = load::run_and_progress(txn, id)?;
    let key = keys::writer(run.opened.table, run.opened.seq);
    if let Some(mut writer) = txn.find(&key)?
        && let Act::Function(recipe) = &mut writer.act
    {
        recipe.meaning = recipe.meaning.max(meaning);
        txn.put(key, &writer);
    }
    Ok(())
}
