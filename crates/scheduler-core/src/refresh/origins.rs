//! Where the values of a run or a pass come from.

use rebundle_model::flow::Part;
use rebundle_model::state::Record;
use rebundle_model::table::TablePin;
use rebundle_model::{BundleSet, Problem, RunId};

use crate::stored::{self, Purpose};

/// A run's bundles, and the columns that it copies a `hash` from, if that leads one of its unique keys.
/// `records` has the one at its [`stored::spec_key`].
pub fn column_origins(
    run: &RunId,
    records: &[Record],
    hash: &str,
) -> Result<(BundleSet, Vec<(TablePin, String)>), Problem> {
    let (spec, _) =
        stored::decode_run(run, records).map_err(|it| Problem::unavailable(it.to_string()))?;
    let mut found = Vec::new();
    if let Purpose::Function(function) = &spec.purpose
        && function.checks.hash_keys(&function.block_column).any(|key| key[0] == hash)
        && let Some(column) = function.flow.as_ref().and_then(|it| it.columns.get(hash))
    {
        for origin in &column.from {
            if let Part::Column(name) = &origin.part {
                found.push((function.sources[origin.source].clone(), name.clone()));
            }
        }
    }
    Ok((spec.bundles, found))
}
