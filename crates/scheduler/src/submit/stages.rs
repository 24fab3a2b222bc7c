//! The refusals of a function with stages, all of whose sources are read whole.

use std::sync::Arc;

use rebundle_model::api::runs::{FunctionRun, MAX_RUN_BUNDLES};
use rebundle_model::stages::{self, Stage, WHOLE_TABLE};
use rebundle_model::table::{Listing, NO_BLOCK_COLUMN};
use rebundle_model::{BUNDLE_BLOCKS, BlockSet, Problem};
use rebundle_scheduler_core::stored::Staging;

/// The output's, given the one that the request or the target has `named`, if any.
pub fn block_column(
    request: &FunctionRun,
    named: Option<&str>,
    stages: &[Stage],
) -> Result<String, Problem> {
    let into = &request.into;
    match (named, stages::make_whole_table(stages)) {
        (Some(NO_BLOCK_COLUMN), false) => Err(Problem::invalid(format!(
            "`{into}` has no block column, and this function writes bundle by bundle"
        ))
        .hint("only SQL that reads other tables, without `--per-bundle`, can replace it whole")),
        (named, false) => Ok(named.unwrap_or(rebundle_model::DEFAULT_BLOCK_COLUMN).into()),
        (None | Some(NO_BLOCK_COLUMN), true) if request.blocks.is_empty() => {
            Ok(NO_BLOCK_COLUMN.into())
        }
        (None | Some(NO_BLOCK_COLUMN), true) => Err(Problem::invalid(format!(
            "the output has no block column, so all of `{into}` is replaced at once"
        ))
        .hint("leave out `--blocks`; a `WHERE` on the source's block column limits what is read")),
        (Some(column), true) => {
            Err(Problem::invalid(format!("the output has no block column `{column}`"))
                .hint(format!("add `{column}` to the output, or run into a new table")))
        }
    }
}

/// None if there are no `stages`.
pub fn staging(stages: Vec<Stage>, sources: &[Arc<Listing>]) -> Result<Option<Staging>, Problem> {
    if stages.is_empty() {
        return Ok(None);
    }
    let covered: BlockSet = sources.iter().flat_map(|it| it.covered.ranges()).copied().collect();
    let read = covered.hull().unwrap_or(WHOLE_TABLE.blocks());
    if (read.end - read.start) / BUNDLE_BLOCKS > MAX_RUN_BUNDLES {
        return Err(Problem::invalid(format!(
            "the function reads all of blocks {read}, and the limit is {MAX_RUN_BUNDLES} bundles"
        ))
        .hint("write the blocks that it needs to a table of their own, and read that"));
    }
    Ok(Some(Staging::new(stages, read)))
}
