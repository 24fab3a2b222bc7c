//! Names the part of a plan that reaches across bundles.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::Expr;
use itertools::Itertools;
use rebundle_hashes::words::refusal;
use rebundle_model::Problem;

use crate::check::shorten;

const MAX_QUOTED_CHARS: usize = 120;

pub fn limit() -> Problem {
    refusal(
        "a LIMIT or an OFFSET counts the rows of all blocks",
        "it would count again in each bundle",
        "`--dry-run` shows a few rows, and `QUALIFY row_number() OVER (PARTITION BY block_number \
         ORDER BY ...) <= n` keeps the first of each block",
    )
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
