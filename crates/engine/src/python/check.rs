//! The check of a Python function at submit: its imports, signature and output, and whether a
//! `transform` keeps state, or minds which blocks share a batch.
//!
//! A sample that is slow, empty or fails refuses a run only if nothing else tells the output's
//! columns. The fault may lie in one bundle, and then only that bundle should fail.

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use itertools::Itertools;
use rebundle_model::Problem;
use rebundle_model::plan::Splitting;
use rebundle_model::slot_link::{Check, Checked, SAMPLE_TIME};
use rebundle_python::{Entry, Host};
use tokio::time::timeout;

use super::trials::{Findings, NamedRow, Trials, is_untyped};
use super::{BATCH_ROWS, Lock, Program, PythonFunction, Tables, sources};
use crate::check::{Row, columns, read_share};
use crate::fault::Unplanned;
use crate::function::Batching;
use crate::lookup::Lookups;
use crate::task::Stores;
use crate::{Function, Printer};

const IMPORT_TIME: Duration = Duration::from_secs(120);

pub async fn check(
    host: &Host,
    check: &Check,
    stores: &Stores,
    lookups: Lookups<'_>,
) -> Result<Checked, Problem> {
    let earlier = check.earlier_lock.as_deref().map(Lock::parse).transpose()?;
    let packages = match earlier.and_then(|lock| lock.packages) {
        Some(packages) => Some(packages),
        None => host.resolve(&check.function.text).await?,
    };
    let tables = [&check.sources[..], &check.lookups].concat();
    let mut program = Program {
        // Its hold is never taken, so a sample that hoards memory is evicted, and the check goes on.
        starter: host.starter(packages.as_ref()).await?,
        text: check.function.text.clone(),
        keywords: sources::keywords(&tables)?,
        sources: check.sources.len(),
        tables: Tables::default(),
    };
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
        return Err(Problem::invalid("`transform` takes the rows of one source only").hint(
            format!("write `def transform_bundle({keywords})`, or name the others with `--whole`"),
        ));
    }
    let several = description.rows.filter(|rows| *rows > 1);
    let (rows, by_block) = (several.unwrap_or(BATCH_ROWS as u64), several.is_none());
    let batching = (entry == Entry::Transform).then_some(Batching { rows, by_block });
    let declared = description.schema.map(|schema| columns(&schema, check)).transpose()?;
    let reads = sources::reads(&check.sources, &check.lookups, description.columns.as_ref())?;

    let mut explain = vec![program.starter.describe()];
    explain.extend(packages.iter().map(|all| format!("Packages: {}", all.pins().join(", "))));
    let read = program.keywords.iter().zip(&reads);
    explain.extend(read.map(|(source, names)| format!("Reads {source}: {}", names.join(", "))));

    let mut schemas = sources::schemas(&tables, &reads)?;
    let of_lookups = schemas.split_off(check.sources.len());
    // The file says which columns to load, and only a new process can be let at them.
    let session = of_lookups.is_empty().then_some(session);
    program.tables = Tables::load(lookups, &of_lookups).await.map_err(Unplanned::Lookups)?;
    explain.extend(program.tables.describe());
    let function = PythonFunction::new(program, entry, batching, schemas);
    session.into_iter().for_each(|session| function.give_back(session));
    let function = Arc::new(function);
    let known = declared.as_ref().or(check.target.as_ref()).map(Vec::as_slice);
    let mut trials = Trials::new(Arc::clone(&function), check, stores, known, description.keeps);
    trials.by_block = description.rows == Some(1);
    let share = timeout(SAMPLE_TIME, read_share(check, function.reads(), stores));
    let (share, found) = tokio::join!(share, trials.run());
    let mut found = found?;
    let called = if by_block { "called for each block" } else { "called on whole blocks" };
    let (splitting, form) = match (entry, &found.kept) {
        (Entry::Transform, None) => (Splitting::Blocks, format!("transform, {called}")),
        (Entry::Transform, Some(place)) => (
            Splitting::Never,
            format!("transform, {called} in one pass, as it keeps state in {place}"),
        ),
        (Entry::TransformBundle, _) => {
            (Splitting::Never, "transform_bundle, called for each bundle".into())
        }
    };
    explain.insert(0, form);
    explain.extend(found.trouble.iter().map(|trouble| format!("On the sample: {trouble}")));
    if entry == Entry::Transform && !by_block && found.rows_seen == 0 {
        explain.push("The sample gave no rows to show that it treats each block alone".to_owned());
    }
    explain.extend(std::mem::take(&mut found.coverage).describe());

    let columns = match (declared, &found.seen, &check.target) {
        (Some(declared), _, _) => fitting(declared, &found)?,
        (None, Some(seen), _) if found.rows_seen > 0 => typed(seen, check)?,
        (None, _, Some(target)) => target.clone(),
        (None, Some(seen), None) => typed(seen, check)?,
        (None, None, None) => return Err(unknown_columns(found.trouble)),
    };
    let in_order = |row: &NamedRow| {
        let cell = |name: &String| row.iter().find(|(its, _)| its == name)?.1.clone();
        columns.iter().map(|column| cell(&column.name)).collect::<Row>()
    };
    let lock = Lock { batch_rows: batching.map(|it| it.rows), by_block, reads, packages };
    Ok(Checked {
        preview: found.preview.iter().map(in_order).collect(),
        columns,
        splitting,
        lock: Some(toml::to_string(&lock).expect("a lock is only text")),
        explain: explain.join("\n"),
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

fn unknown_columns(trouble: Option<String>) -> Problem {
    match trouble {
        Some(trouble) => {
            Problem::invalid(format!("on a small sample, the function gave no output:\n{trouble}"))
                .hint(format!("fix that, or if only some bundles are affected, {DECLARE}"))
        }
        None => Problem::invalid("the function gave no output on a sample, so it has no columns")
            .hint(DECLARE),
    }
}
