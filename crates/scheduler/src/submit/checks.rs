//! Refuses a unique key that could be repeated in two bundles, where no job would see it.

use rebundle_model::checks::{Checks, CopiedHashes, uncheckable};
use rebundle_model::hash_keys::SharedHashes;
use rebundle_model::slot_link::{Check, Checked};
use rebundle_model::table::TablePin;
use rebundle_model::{BundleId, Problem, UserName};

use super::Targets;

pub async fn refuse_uncheckable_keys(
    targets: &Targets,
    user: &UserName,
    Check { checks, sources, block_column, .. }: &Check,
    Checked { hashes, .. }: &Checked,
) -> Result<(), Problem> {
    refuse_repeated_hashes(targets, user, (checks, block_column), hashes, sources).await
}

/// For a function whose output copies these `hashes` from its `sources`.
pub async fn refuse_repeated_hashes(
    targets: &Targets,
    user: &UserName,
    (checks, block_column): (&Checks, &str),
    hashes: &CopiedHashes,
    sources: &[TablePin],
) -> Result<(), Problem> {
    let checks = checks.clone().led_by(hashes, block_column)?;
    for key in Vec::from_iter(checks.hash_keys(block_column)) {
        let columns = hashes[&key[0]].iter().map(|(at, it)| (sources[*at].clone(), it.clone()));
        let question =
            SharedHashes { user: user.clone(), columns: columns.collect(), within: None };
        if let Some(repeat) = targets.shared_hashes(&question).await?.example {
            let [first, second] = repeat.bundles.map(BundleId::blocks);
            let why = format!("the sources have a hash both in blocks {first} and in {second}");
            return Err(uncheckable(key, &why, block_column));
        }
    }
    Ok(())
}
