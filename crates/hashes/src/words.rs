//! Says why a run's rows would differ from a query's.

use rebundle_model::{BundleId, Problem};

const NO_NULLS: &str =
    "add `WHERE <hash> IS NOT NULL` to the subquery, or write EXISTS or NOT EXISTS";

pub(crate) fn null_in_list() -> Problem {
    refusal(
        "the list of a NOT IN, or of an IN that is a value, may hold a null hash",
        "that null would count only in its own bundle",
        NO_NULLS,
    )
}

pub(crate) fn repeated(hash: Option<String>, bundles: [BundleId; 2]) -> Problem {
    let hash = hash.map_or("a hash".into(), |hash| format!("the hash {hash}"));
    let [first, second] = bundles.map(BundleId::blocks);
    refusal(
        &format!(
            "{hash} is in blocks {first} and in {second}, and only a hash ties the rows of a join, \
             a group or a window"
        ),
        "those rows would not meet",
        "add the block column to the keys, or leave that hash out with WHERE",
    )
}

/// With `repeat`, two bundles are known to share a hash.
pub(crate) fn unchecked_keys(repeat: Option<[BundleId; 2]>, cause: &str) -> Problem {
    let doubt = match repeat.map(|bundles| bundles.map(BundleId::blocks)) {
        Some([first, second]) => format!("a hash is in blocks {first} and in {second}"),
        None => "a hash that is written neither as bytes nor as hex may be in two bundles".into(),
    };
    let doubt = format!("only a hash ties the rows of a join, a group or a window, and {doubt}");
    unchecked(&doubt, cause, "add the block column to the keys")
}

pub(crate) fn unchecked_list(cause: &str) -> Problem {
    unchecked(
        "the list of a NOT IN, or of an IN that is a value, may hold a null hash",
        cause,
        NO_NULLS,
    )
}

fn unchecked(doubt: &str, cause: &str, remedy: &str) -> Problem {
    let cause = cause.lines().next().unwrap_or_default();
    Problem::invalid(format!(
        "{doubt}. The submit cannot compute whether the function keeps such rows, because {cause}"
    ))
    .hint(or_per_bundle(remedy))
}

pub fn refusal(what: &str, effect: &str, remedy: &str) -> Problem {
    Problem::invalid(format!(
        "{what}. A run sees one bundle of 1,000 blocks at a time, so {effect}: the rows would \
         differ from those of one query over the whole table"
    ))
    .hint(or_per_bundle(remedy))
}

fn or_per_bundle(remedy: &str) -> String {
    format!("{remedy}; or pass `--per-bundle` if each bundle by itself is meant")
}
