//! Says why a run's rows would differ from a query's.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::Expr;
use itertools::Itertools;
use rebundle_model::{BundleId, Problem};

use crate::check::shorten;

const MAX_QUOTED_CHARS: usize = 120;
const NO_NULLS: &str =
    "add `WHERE <hash> IS NOT NULL` to the subquery, or write EXISTS or NOT EXISTS";

pub fn limit() -> Problem {
    refusal(
        "a LIMIT or an OFFSET counts the rows of all blocks",
        "it would count again in each bundle",
        "`--dry-run` shows a few rows, and `QUALIFY row_number() OVER (PARTITION BY block_number \
         ORDER BY ...) <= n` keeps the first of each block",
    )
}

pub fn null_in_list() -> Problem {
    refusal(
        "the list of a NOT IN, or of an IN that is a value, may hold a null hash",
        "that null would count only in its own bundle",
        NO_NULLS,
    )
}

pub fn repeated(hash: Option<String>, bundles: [BundleId; 2]) -> Problem {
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
pub fn unchecked_keys(repeat: Option<[BundleId; 2]>, cause: &str) -> Problem {
    let doubt = match repeat.map(|bundles| bundles.map(BundleId::blocks)) {
        Some([first, second]) => format!("a hash is in blocks {first} and in {second}"),
        None => "a hash that is written neither as bytes nor as hex may be in two bundles".into(),
    };
    let doubt = format!("only a hash ties the rows of a join, a group or a window, and {doubt}");
    unchecked(&doubt, cause, "add the block column to the keys")
}

pub fn unchecked_list(cause: &str) -> Problem {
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

pub fn untied(what: &str, by: &str, keys: &[Expr]) -> String {
    let bare = |key: &Expr| {
        let unwrapped = key.clone().unalias_nested().data.transform(|expr| {
            Ok(match expr {
                Expr::Cast(cast) => Transformed::yes(*cast.expr),
                Expr::Column(mut column) => {
                    column.relation.take_if(|table| table.table().starts_with("__"));
                    Transformed::yes(Expr::Column(column))
                }
                other => Transformed::no(other),
            })
        });
        unwrapped.expect("the rewrite cannot fail").data.human_display().to_string()
    };
    let keys = match keys {
        [] => String::new(),
        keys => format!(" {by} `{}`", shorten(&keys.iter().map(bare).join(", "), MAX_QUOTED_CHARS)),
    };
    format!("{what}{keys} is tied neither to the block nor to a transaction or block hash")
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
