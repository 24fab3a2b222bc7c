//! Refuses a unique key that could be repeated in two bundles, where no job would see it.

use rebundle_model::checks::{Checks, CopiedHashes, uncheckable};
use rebundle_model::hash_keys::SharedHashes;
use rebundle_model::slot_link::{Check, Checked};
use rebundle_model::table::TablePin;
use rebundle_model::{BundleId, BundleSet, Problem, UserName};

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
            SharedHashes { user: user.clone(), columns: columns.collect(), replaced: None };
        if let Some(repeat) = targets.shared_hashes(&question).await?.example {
            let [first, second] = repeat.bundles.map(BundleId::blocks);
            let why = format!("the sources have a hash both in blocks {first} and in {second}");
            return Err(uncheckable(key, &why, block_column));
        }
    }
    Ok(())
}

/// The target's other bundles may have been made from other input.
pub async fn refuse_hashes_of_other_bundles(
    targets: &Targets,
    user: &UserName,
    Check { checks, sources, block_column, target: columns, .. }: &Check,
    hashes: &CopiedHashes,
    (target, written): (&TablePin, &BundleSet),
) -> Result<(), Problem> {
    let checks = checks.clone().led_by(hashes, block_column)?;
    for key in Vec::from_iter(checks.hash_keys(block_column)) {
        let name = &key[0];
        let read = hashes[name].iter().map(|(at, it)| (sources[*at].clone(), it.clone()));
        let mut read = Vec::from_iter(read);
        let own = (target.clone(), name.clone());
        if read.contains(&own) || !columns.iter().flatten().any(|it| it.name == *name) {
            continue;
        }
        read.push(own);
        let replaced = Some((target.id, written.clone()));
        let question = SharedHashes { user: user.clone(), columns: read, replaced };
        let linked = targets.shared_hashes(&question).await?.bundles;
        if linked.intersects(written) {
            let table = &target.name;
            let message = format!(
                "the sources have a `{name}` that `{table}` has in another bundle, and it is to be unique"
            );
            let others = linked.difference(written).as_options();
            return Err(Problem::invalid(message)
                .hint(format!("if it has moved, make those blocks again too: add `{others}`")));
        }
    }
    Ok(())
}
