//! Refusals that need nothing but the request or its sources' listings, and so come before its check.

use std::time::Duration;

use itertools::Itertools;
use rebundle_model::api::runs::{FunctionRun, MAX_FUNCTION_BYTES};
use rebundle_model::plan::Language;
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, BundleId, BundleSet, Problem, TableName};

use rebundle_scheduler_core::bundles;

/// The most tables that one function reads.
pub const MAX_SOURCES: usize = 500;
/// A lease lists the files of its bundle, and must cross a link as one message.
const MAX_LEASE_BYTES: i64 = 256 << 20;
/// More than the field names and numbers of one file take in a message.
const FIXED_BYTES_PER_FILE: usize = 200;
/// A slot shows that it is alive only a few times a second.
const SHORTEST_TASK_TIMEOUT: Duration = Duration::from_secs(1);

/// Guards know a function by its digest, so it must have one spelling.
pub fn respell(request: &mut FunctionRun, bind_checks: crate::BindChecks) -> Result<(), Problem> {
    request.checks(&Default::default()).refuse_too_many()?;
    let function = &mut request.function;
    bind_checks(&mut request.check, function)?;
    let namespace = function.namespace.as_deref().map(TableName::checked_namespace).transpose()?;
    function.namespace =
        namespace.as_deref().filter(|it| *it != TableName::DEFAULT_NAMESPACE).map(Into::into);
    Ok(())
}

pub fn check_request(request: &FunctionRun) -> Result<(), Problem> {
    let function = &request.function;
    let bytes = function.bytes();
    if bytes > MAX_FUNCTION_BYTES {
        return Err(Problem::invalid(format!(
            "the function and its ABI files are {bytes} bytes, and the limit is {} MiB",
            MAX_FUNCTION_BYTES >> 20
        ))
        .hint("import large lookup data as a table, and keep only the ABI entries that you use"));
    }
    if function.text.trim().is_empty() {
        return Err(Problem::invalid("the function is empty")
            .hint("write one `SELECT`, or a Python `transform(batch)`"));
    }
    if request.task_timeout.is_some_and(|timeout| timeout < SHORTEST_TASK_TIMEOUT) {
        return Err(
            Problem::invalid("the task timeout is under a second").hint("try `--task-timeout 10m`")
        );
    }
    check_source_count(&request.from)?;
    bundles::check_bounds(&request.blocks, request.skip_gaps)
}

/// Those of a Python function without a `SOURCE`.
pub fn python_sources(
    FunctionRun { function, from, .. }: &FunctionRun,
) -> Result<Vec<TableName>, Problem> {
    if !function.params.is_empty() {
        return Err(Problem::invalid(
            "a Python function takes no parameters, unless it has a `SOURCE`",
        )
        .hint("leave out `--param`, or write `$NAME` in a `SOURCE` query"));
    } else if from.is_empty() {
        return Err(Problem::invalid("the Python function does not name its source").hint(
            "add `--from TABLE`, or a query to its file: `SOURCE = \"SELECT … FROM logs\"`",
        ));
    }
    Ok(from.iter().unique().cloned().collect())
}

/// Of a function with a query. A Python file may hold that for itself, and expect all the rows.
pub fn check_one_input(request: &FunctionRun) -> Result<(), Problem> {
    let is_new_python = request.function.language == Language::Python && request.redo.is_none();
    if is_new_python && !request.from.is_empty() {
        return Err(Problem::invalid("both `--from` and the file's `SOURCE` query name its input")
            .hint("leave out `--from` for the query's rows, or rename the variable for all rows"));
    }
    Ok(())
}

/// The tables that SQL reads are its sources. `--from` may repeat them, but cannot change them.
pub fn sql_sources(read: Vec<TableName>, from: &[TableName]) -> Result<Vec<TableName>, Problem> {
    check_source_count(&read)?;
    if read.is_empty() {
        return Err(Problem::invalid("the query reads no table")
            .hint("select from a source, as in `SELECT block_number FROM logs`"));
    }
    if let Some(unread) = from.iter().find(|table| !read.contains(table)) {
        return Err(Problem::invalid(format!(
            "`--from` names `{unread}`, but the query reads `{}`",
            read.iter().join("`, `")
        ))
        .hint("SQL needs no `--from`; name the table in the query"));
    }
    Ok(read)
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

/// Appends can pile up any number of files in one bundle.
pub fn check_leases<'a>(
    files: impl Iterator<Item = &'a SourceFile>,
    bundles: &BundleSet,
) -> Result<(), Problem> {
    let changes = files.flat_map(|file| {
        let (BlockRange { start, end }, bytes) = (file.blocks, bytes_in_lease(file) as i64);
        let [first, last] =
            [start, end.saturating_sub(1)].map(|it| BundleId::of_block(it).blocks());
        [(first.start, bytes), (last.end, -bytes)]
    });
    let mut bytes = 0;
    for ((start, change), (end, _)) in changes.sorted_unstable().tuple_windows() {
        bytes += change;
        let blocks = BlockRange { start, end };
        if bytes > MAX_LEASE_BYTES && start < end && bundles.overlaps(blocks) {
            return Err(Problem::invalid(format!(
                "the names and checksums of the files that hold blocks {blocks} take {} MiB, and \
                 the limit for one bundle is {} MiB",
                bytes >> 20,
                MAX_LEASE_BYTES >> 20
            ))
            .hint("merge the source's files or sort them by block, and import it again"));
        }
    }
    Ok(())
}

/// An upper bound.
fn bytes_in_lease(SourceFile { bucket, key, etag, origin, .. }: &SourceFile) -> usize {
    let texts = [bucket, key, etag].into_iter().chain(&origin.name);
    let projection = origin.projection.as_ref().map_or(0, rebundle_model::size::bytes);
    FIXED_BYTES_PER_FILE
        + projection
        + texts.map(String::len).sum::<usize>()
        + 5 * origin.chunk_crcs.len()
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;

    use rebundle_model::table::Origin;

    use super::*;

    fn file(start: u64, end: u64) -> SourceFile {
        SourceFile {
            bucket: "data".into(),
            key: "key".into(),
            bytes: 1,
            rows: 1,
            etag: "etag".into(),
            footer_crc: None,
            blocks: BlockRange { start, end },
            origin: Origin { name: Some("x".repeat(1 << 20)), ..Origin::default() },
        }
    }

    #[test]
    fn only_a_bundle_whose_files_would_not_fit_a_lease_is_refused() {
        let files = [file(0, 2000), file(1990, 2010), file(2500, 9000)];
        let check = |each, start, end| {
            let files = files.iter().flat_map(|file| repeat_n(file, each));
            check_leases(files, &BundleSet::covering([BlockRange { start, end }]))
        };
        check(127, 0, 9000).unwrap();
        check(200, 0, 1000).unwrap();
        check(200, 3000, 9000).unwrap();
        assert!(check(200, 0, 9000).unwrap_err().message.contains("1000:2000 take 400 MiB"));
        assert!(check(200, 2000, 9000).unwrap_err().message.contains("2000:3000 take 400 MiB"));
    }
}
