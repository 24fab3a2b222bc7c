//! The check of a Python function at submit: its imports, signature and output, and whether a
//! `transform` minds which blocks share a batch.
//!
//! A sample that is slow, empty or fails refuses a run only if nothing else tells the output's
//! columns, or if every call raised. The fault may lie in one bundle, and then only that bundle
//! should fail.

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use itertools::Itertools;
use rebundle_model::Problem;
use rebundle_model::plan::Splitting;
use rebundle_model::slot_link::{Check, Checked};
use rebundle_python::{Entry, Host};
use tokio::time::timeout;

use super::trials::{Findings, NamedRow, Trials, is_untyped};
use super::{BATCH_ROWS, Lock, Program, PythonFunction, sources};
use crate::Printer;
use crate::check::{Row, columns, read_share};
use crate::task::Stores;

const IMPORT_TIME: Duration = Duration::from_secs(120);

pub async fn check(host: &Host, check: &Check, stores: &Stores) -> Result<Checked, Problem> {
    let earlier = check.earlier_lock.as_deref().map(Lock::parse).transpose()?;
    // An earlier run's rows stay beside these, so both must come of the same packages.
    let (packages, starter) = match earlier
        .filter(|it| it.packages.is_some() || it.prepared.is_some())
    {
        Some(lock) => {
            let starter = lock.starter(host, &check.function.text).await.map_err(|problem| {
                problem
                    .hint("a redo keeps its run's packages; to use others, `rebundle run` the file")
            })?;
            (lock.packages, starter)
        }
        None => {
            let packages = host.resolve(&check.function.text).await?;
            let starter = host.starter(&check.function.text, packages.as_ref()).await?;
            (packages, starter)
        }
    };
    let program = Program {
        // Its hold is never taken, so a sample that hoards memory is evicted, and the check goes on.
        starter,
        keywords: sources::keywords(&check.sources)?,
    };
    let prepared = program.starter.versions()?;
    let print: Printer = Arc::new(drop);
    let (session, description) = timeout(IMPORT_TIME, program.start(&print))
        .await
        .map_err(|_| {
            Problem::invalid(format!("the function did not load in {IMPORT_TIME:?}"))
                .hint("look for slow work, or a loop that never ends, outside `transform`")
        })?
        .map_err(|failure| failure.problem("cannot load the function"))?;
    let entry = description.entry;
    if entry == Entry::Transform && check.sources.len() > 1 {
        let keywords = program.keywords.join(", ");
        return Err(Problem::invalid("`transform` takes the rows of one source only")
            .hint(format!("write `def transform_bundle({keywords})`")));
    }
    let declared = description.schema.map(|schema| columns(&schema, check)).transpose()?;
    let reads = sources::reads(&check.sources, description.columns.as_ref())?;

    let mut explain = vec![program.starter.describe()];
    explain.extend(packages.iter().map(|all| format!("Packages: {}", all.pins().join(", "))));
    let read = program.keywords.iter().zip(&reads);
    explain.extend(read.map(|(source, names)| format!("Reads {source}: {}", names.join(", "))));

    let schemas = sources::schemas(&check.sources, &reads)?;
    let (is_transform, several) = (entry == Entry::Transform, description.rows.filter(|n| *n > 1));
    let lock = Lock {
        batch_rows: is_transform.then_some(several.unwrap_or(BATCH_ROWS as u64)),
        by_block: is_transform && several.is_none(),
        is_stateless: is_transform && description.is_stateless,
        prepared: packages.is_none().then_some(prepared),
        reads,
        packages,
    };
    let function = PythonFunction::new(program, entry, lock.batching(), schemas);
    function.give_back(session);
    let function = Arc::new(function);
    let known = declared.as_ref().or(check.target.as_ref()).map(Vec::as_slice);
    let trials =
        Trials::new(Arc::clone(&function), check, stores, known, description.rows == Some(1));
    let share = timeout(check.sample_time, read_share(check, &function.reads, stores));
    let (share, found) = tokio::join!(share, trials.run());
    let mut found = found?;
    let splitting = if lock.is_stateless { Splitting::Blocks } else { Splitting::Never };
    let called = if lock.by_block { "called for each block" } else { "called on whole blocks" };
    let form = match entry {
        Entry::Transform if lock.is_stateless => format!("transform, {called}"),
        Entry::Transform => {
            format!("transform, {called} in one pass, as it does not say `STATEFUL = False`")
        }
        Entry::TransformBundle => "transform_bundle, called for each bundle".into(),
    };
    explain.insert(0, form);
    explain.extend(found.trouble.iter().map(|trouble| format!("On the sample: {trouble}")));
    if is_transform && !lock.by_block && found.rows_seen == 0 {
        explain.push("The sample gave no rows to show that it treats each block alone".to_owned());
    }
    explain.extend(std::mem::take(&mut found.coverage).describe());

    let columns = match (declared, &found.seen, &check.target) {
        (Some(declared), _, _) => fitting(declared, &found)?,
        (None, Some(seen), _) if found.rows_seen > 0 => typed(seen, check)?,
        (None, _, Some(target)) => target.clone(),
        (None, Some(seen), None) => typed(seen, check)?,
        (None, None, None) => return Err(unknown_columns(&found)),
    };
    if let Some(trouble) = found.trouble.as_ref().filter(|_| found.only_raised) {
        return Err(Problem::invalid(format!("on a small sample, every call raised:\n{trouble}"))
            .hint("fix that, or choose `--blocks` whose first, middle or last bundle is sound"));
    }
    let in_order = |row: &NamedRow| {
        let cell = |name: &String| row.iter().find(|(its, _)| its == name)?.1.clone();
        columns.iter().map(|column| cell(&column.name)).collect::<Row>()
    };
    Ok(Checked {
        preview: found.preview.iter().map(in_order).collect(),
        columns,
        splitting,
        lock: Some(toml::to_string(&lock).expect("a lock is only text")),
        explain: explain.join("\n"),
        extends: Vec::new(),
        flow: None,
        read_share: share.ok().and_then(Result::ok).unwrap_or(1.0),
    })
}

type Columns = Vec<rebundle_model::schema::Column>;

const DECLARE: &str =
    "declare the columns, as in `SCHEMA = pa.schema([(\"block_number\", pa.int64()), ...])`";

/// `SCHEMA`, unless the very first rows contradict it. Their types alone do not, since pandas makes
/// floats of integers with gaps, and a library takes whole floats for integers.
fn fitting(declared: Columns, found: &Findings) -> Result<Columns, Problem> {
    if let Some(seen) = found.seen.as_ref().filter(|_| found.has_misfit) {
        rebundle_columnar::check_fits(seen, &declared).map_err(|problem| {
            Problem::invalid(problem.message.replacen("the target's", "`SCHEMA`", 1))
                .hint("make them agree; a value is cast only where nothing can be lost")
        })?;
    }
    Ok(declared)
}

fn typed(seen: &SchemaRef, check: &Check) -> Result<Columns, Problem> {
    columns(seen, check).map_err(|problem| match seen.fields().iter().any(is_untyped) {
        true => problem.hint(DECLARE),
        false => problem,
    })
}

fn unknown_columns(found: &Findings) -> Problem {
    match &found.trouble {
        Some(trouble) => {
            Problem::invalid(format!("on a small sample, the function gave no output:\n{trouble}"))
                .hint(format!("fix that, or if only some bundles are affected, {DECLARE}"))
        }
        None => Problem::invalid("the function gave no output on a sample, so it has no columns")
            .hint(DECLARE),
    }
}
