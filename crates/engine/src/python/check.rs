//! The check of a Python function at submit: its imports, signature and output, and whether a
//! `transform` minds which blocks share a batch.
//!
//! A sample that is slow, empty or fails refuses a run only if nothing else tells the output's
//! columns, or if every call raised. The fault may lie in one bundle, and then only that bundle
//! should fail.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use arrow::datatypes::{FieldRef, Schema};
use itertools::Itertools;
use rebundle_model::Problem;
use rebundle_model::flow::Flow;
use rebundle_model::plan::Splitting;
use rebundle_model::slot_link::{Check, Checked, PythonFacts, QueryQuestion};
use rebundle_python::{Description, Entry, Host, Session, Terms};
use tokio::time::timeout;

use super::trials::{Findings, NamedRow, Trials, is_untyped};
use super::{BATCH_ROWS, Lock, Program, PythonFunction, sources};
use crate::Printer;
use crate::check::{Row, columns, read_share};
use crate::query::Query;
use crate::sql::{Order, SqlFunction};
use crate::task::{Spool, Stores};

const IMPORT_TIME: Duration = Duration::from_secs(120);
const SPOOL_BYTES: usize = 16 << 20;

/// The `SOURCE` of a function's file. That may be computed, so the file is run.
pub async fn query_of(host: &Host, question: &QueryQuestion) -> Result<Option<String>, Problem> {
    if let Some(lock) = &question.earlier_lock {
        return Ok(Lock::parse(lock)?.query);
    }
    let starter =
        host.starter(&question.text, host.resolve(&question.text).await?.as_ref()).await?;
    let program = Program { starter, terms: Terms { keywords: Vec::new(), may_query: true } };
    Ok(load(&program).await?.1.query)
}

async fn load(program: &Program) -> Result<(Session, Description), Problem> {
    let print: Printer = Arc::new(drop);
    timeout(IMPORT_TIME, program.start(&print))
        .await
        .map_err(|_| {
            Problem::invalid(format!("the function did not load in {IMPORT_TIME:?}"))
                .hint("look for slow work, or a loop that never ends, outside `transform`")
        })?
        .map_err(|failure| failure.problem("cannot load the function"))
}

/// `plan_sql` plans a query over the check's tables.
pub async fn check(
    host: &Host,
    check: &Check,
    stores: &Stores,
    scratch: &Path,
    plan_sql: impl AsyncFnOnce(&str) -> Result<SqlFunction, Problem>,
) -> Result<Checked, Problem> {
    let earlier = check.earlier_lock.as_deref().map(Lock::parse).transpose()?;
    let earlier_query = earlier.as_ref().map(|lock| lock.query.clone());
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
    let may_query = earlier_query.as_ref().is_none_or(Option::is_some);
    let terms = Terms { keywords: sources::keywords(&check.sources)?, may_query };
    // Its hold is never taken, so a sample that hoards memory is evicted, and the check goes on.
    let program = Program { starter, terms };
    let (prepared, listed) = (program.starter.versions()?, program.starter.listed_versions()?);
    let (session, description) = load(&program).await?;
    let (entry, text) = (description.entry, earlier_query.unwrap_or(description.query));
    let query = match &text {
        Some(_) if description.columns.is_some() => {
            return Err(Problem::invalid("the function has both `SOURCE` and `COLUMNS`")
                .hint("remove `COLUMNS`; the function gets the columns that `SOURCE` selects"));
        }
        Some(text) => Some(Query::new(plan_sql(text).await?, &check.block_column)?),
        None if entry == Entry::Transform && check.sources.len() > 1 => {
            let keywords = program.terms.keywords.join(", ");
            return Err(Problem::invalid("`transform` takes the rows of one source only").hint(
                format!(
                    "join them in a `SOURCE` query, or write `def transform_bundle({keywords})`"
                ),
            ));
        }
        None => None,
    };
    let sql = query.as_ref().map(|query| Arc::clone(&query.sql));
    let ties_by_hash = sql.as_ref().map_or(Ok(None), |sql| sql.lock.clone())?.is_some();
    let reads_clock = sql.as_ref().is_some_and(|it| it.reads_clock);
    let has_order_of_files = sql.as_ref().is_none_or(|it| it.order == Order::OfFiles);
    let declared = description.schema.map(|schema| columns(&schema, check)).transpose()?;
    let reads = match query {
        Some(_) => Vec::new(),
        None => sources::reads(&check.sources, description.columns.as_ref())?,
    };

    let mut explain = vec![program.starter.describe()];
    explain.extend(packages.iter().map(|all| format!("Packages: {}", all.pins().join(", "))));
    let read = program.terms.keywords.iter().zip(&reads);
    explain.extend(read.map(|(source, names)| format!("Reads {source}: {}", names.join(", "))));
    explain.extend(sql.iter().map(|sql| format!("SOURCE:\n{}", sql.explain())));

    let schemas = sources::schemas(&check.sources, &reads)?;
    let (is_transform, several) = (entry == Entry::Transform, description.rows.filter(|n| *n > 1));
    let mut lock = Lock {
        batch_rows: is_transform.then_some(several.unwrap_or(BATCH_ROWS as u64)),
        by_block: is_transform && several.is_none(),
        is_stateless: is_transform && description.is_stateless,
        is_light: false,
        has_full_sections: false,
        query: text,
        ties_by_hash,
        prepared: packages.is_none().then_some(prepared),
        reads,
        packages,
    };
    let function = PythonFunction::new(program, entry, lock.batching(), query, schemas);
    function.give_back(session);
    let function = Arc::new(function);
    let known = declared.as_ref().or(check.target.as_ref()).map(Vec::as_slice);
    let trials = Trials::new(
        Arc::clone(&function),
        check,
        stores,
        Spool::new(scratch, SPOOL_BYTES),
        known,
        description.rows == Some(1),
    );
    let share = timeout(check.sample_time, read_share(check, function.source_columns(), stores));
    let (share, found) = tokio::join!(share, trials.run());
    let mut found = found?;
    lock.is_light = is_transform && several.is_some_and(|rows| found.is_light(rows));
    let splitting = match &sql {
        Some(sql) => sql.splitting.between_blocks(),
        None if lock.is_stateless => Splitting::Blocks,
        None => Splitting::Never,
    };
    let called = if lock.by_block { "called for each block" } else { "called on whole blocks" };
    let form = match entry {
        Entry::Transform if sql.is_some() => format!("transform, {called} of `SOURCE` in one pass"),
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
    let advice = several.filter(|_| is_transform).and_then(|rows| found.costs.advice(rows));
    explain.extend(advice.clone());
    explain.extend(std::mem::take(&mut found.coverage).describe());

    let columns = match (declared, &found.seen, &check.target) {
        (Some(declared), _, _) => fitting(declared, &found)?,
        // An edit may mean its other types, but a redo or a refresh cannot.
        (None, Some(seen), Some(target))
            if found.rows_seen > 0 && !found.has_misfit && check.earlier_lock.is_some() =>
        {
            typed(&with_numbers_of(target, seen), check)?
        }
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
    let pins = lock.packages.iter().flat_map(|it| it.pins()).map(String::from);
    let prepared =
        lock.prepared.iter().flatten().map(|(name, version)| format!("{name}=={version}"));
    let packages = Some(Vec::from_iter(pins.chain(prepared)).join(" "));
    let as_text = |lock: &Lock| toml::to_string(lock).expect("a lock is only text");
    let digested_lock = Some(as_text(&lock));
    let full_lock =
        as_text(&Lock { has_full_sections: !lock.by_block && is_transform, ..lock.clone() });
    let listed_lock = lock.prepared.as_ref().is_some_and(|all| *all != listed).then(|| {
        lock.prepared = Some(listed);
        as_text(&lock)
    });
    let query_bases = sql.and_then(|it| it.flow()).map(|it| it.bases).filter(|it| !it.is_empty());
    let flow = query_bases
        .map(|query_bases| Flow { query_bases, ..Flow::unknown(&columns, check.sources.len()) });
    Ok(Checked {
        reads_clock,
        stamps: Box::default(),
        preview: found.preview.iter().map(in_order).collect(),
        columns,
        splitting,
        lock: Some(full_lock),
        explain: explain.join("\n"),
        flow,
        columns_read: function.columns_read(&check.sources),
        hashes: Default::default(),
        python: Box::new(PythonFacts {
            transforms_table: is_transform && lock.query.is_none(),
            query: lock.query,
            ties_by_hash,
            has_order_of_files,
            packages,
            listed_lock,
            digested_lock,
            advice,
        }),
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

/// For a sample whose values all fit the `target`. Whether it has integers or floats is then chance.
fn with_numbers_of(target: &Columns, seen: &SchemaRef) -> SchemaRef {
    let target = rebundle_columnar::target_schema(target);
    let fields = seen.fields().iter().map(|own| {
        let its = target.fields().iter().find(|it| it.name() == own.name());
        let is_number = |it: &FieldRef| it.data_type().is_integer() || it.data_type().is_floating();
        Arc::clone(its.filter(|its| is_number(its) && is_number(own)).unwrap_or(own))
    });
    Arc::new(Schema::new(Vec::from_iter(fields)))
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
