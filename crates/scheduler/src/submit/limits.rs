//! Refusals that need nothing but the request, and so come at once.

use std::time::Duration;

use itertools::Itertools;
use rebundle_model::api::runs::{FunctionRun, MAX_FUNCTION_BYTES};
use rebundle_model::plan::Language;
use rebundle_model::{Problem, TableName};
use rebundle_scheduler_core::Described;

use super::bundles;

/// The most tables that one function reads.
pub const MAX_SOURCES: usize = 32;
/// A slot shows that it is alive only a few times a second.
const SHORTEST_TASK_TIMEOUT: Duration = Duration::from_secs(1);

pub fn check_request(request: &FunctionRun) -> Result<(), Problem> {
    let function = &request.function;
    let bytes = function.bytes();
    if bytes > MAX_FUNCTION_BYTES {
        return Err(Problem::invalid(format!(
            "the function and its ABI files are {bytes} bytes, and the limit is {} MiB",
            MAX_FUNCTION_BYTES >> 20
        ))
        .hint("import large data with `--lookup`, and keep only the ABI entries that you use"));
    }
    if function.text.trim().is_empty() {
        return Err(Problem::invalid("the function is empty")
            .hint("write one `SELECT`, or a Python `transform(batch)`"));
    }
    if function.language == Language::Python && request.from.is_empty() {
        return Err(Problem::invalid("a Python function does not name its source")
            .hint("add `--from TABLE`"));
    }
    if request.task_timeout.is_some_and(|timeout| timeout < SHORTEST_TASK_TIMEOUT) {
        return Err(
            Problem::invalid("the task timeout is under a second").hint("try `--task-timeout 10m`")
        );
    }
    check_source_count(&[&request.from[..], &request.whole].concat())?;
    bundles::check_bounds(&request.blocks, request.skip_gaps)
}

/// The tables that SQL reads are its sources. `--from` may repeat them, but cannot change them.
pub fn sql_sources(read: Vec<TableName>, request: &FunctionRun) -> Result<Vec<TableName>, Problem> {
    check_source_count(&read)?;
    if read.is_empty() {
        return Err(Problem::invalid("the query reads no table")
            .hint("select from a source, as in `SELECT block_number FROM logs`"));
    }
    if let Some(unread) = request.from.iter().find(|table| !read.contains(table)) {
        return Err(Problem::invalid(format!(
            "`--from` names `{unread}`, but the query reads `{}`",
            read.iter().join("`, `")
        ))
        .hint("SQL needs no `--from`; name the table in the query"));
    }
    if let Some(unread) = request.whole.iter().find(|table| !read.contains(table)) {
        return Err(Problem::invalid(format!(
            "`--whole` names `{unread}`, but the query reads `{}`",
            read.iter().join("`, `")
        ))
        .hint("give `--whole` the name that the query uses"));
    }
    Ok(read)
}

/// Only sources have bundles, so a run needs one.
pub fn check_lookups(request: &FunctionRun, described: &Described) -> Result<(), Problem> {
    if described.sources.is_empty() {
        let names = described.lookups.iter().map(|lookup| &lookup.name).join("`, `");
        return Err(Problem::invalid(format!(
            "the function reads only `{names}`, which every bundle sees whole, so it has no bundles"
        ))
        .hint("join it to a table that is read by bundle, or use `rebundle query`"));
    }
    if described.lookups.iter().any(|lookup| lookup.name == request.into) {
        let message = format!("a run cannot both overwrite `{}` and see it whole", request.into);
        return Err(Problem::invalid(message).hint("choose another name for `--into`"));
    }
    Ok(())
}

fn check_source_count(sources: &[TableName]) -> Result<(), Problem> {
    if sources.len() > MAX_SOURCES {
        return Err(Problem::invalid(format!(
            "the function reads {} tables, and the limit is {MAX_SOURCES}",
            sources.len()
        ))
        .hint("combine some of them in an earlier run"));
    }
    Ok(())
}
