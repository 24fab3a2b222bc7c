//! The check at submit. It reads a small sample, writes nothing, and takes a bounded time.
//!
//! Only what holds for all input refuses a run. A sample that is slow, empty or fails does not:
//! the fault may lie in one bundle, and then only that bundle should fail.

use std::iter;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{FieldRef, Schema, SchemaRef};
use futures::TryStreamExt;
use futures::future::try_join_all;
use rebundle_columnar::{Footer, to_text};
use rebundle_model::plan::Splitting;
use rebundle_model::schema::Column;
use rebundle_model::slot_link::{Check, Checked, ColumnsRead};
use rebundle_model::stages::{Cut, make_whole_table};
use rebundle_model::table::SourceFile;
use rebundle_model::table::TablePin;
use rebundle_model::{Problem, ProblemKind};
use regex::{Captures, Regex};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use crate::sample::{Coverage, SAMPLE_ROWS, Sample};
use crate::sql::SqlFunction;
use crate::task::{Pace, Pieces, Stores};
use crate::{Call, Fault, Function, Input};

const MAX_CELL_CHARS: usize = 200;

pub type Row = Vec<Option<String>>;

pub async fn sql(sql: SqlFunction, check: &Check, stores: &Stores) -> Result<Checked, Problem> {
    let mut columns = columns(&sql.output, check)?;
    sql.kinds.mark(&mut columns);
    let stamps = sql.stamps.iter().map(|place| columns[*place].name.clone()).collect();
    let lock = sql.lock.clone()?;
    let (splitting, flow, mut explain) = (sql.splitting, sql.flow(), sql.explain());
    let columns_read = sql.columns_read(&check.sources);
    let hashes = match check.stages.is_empty() {
        true => sql.copied_hashes().into(),
        false => sql.hashes_beside(&check.block_column).into(),
    };
    let function = Arc::new(sql);

    let deadline = Instant::now() + check.sample_time;
    let (mut preview, mut coverage) = (Vec::new(), Coverage::default());
    let tried = try_out(&function, splitting, check, stores, &mut preview, &mut coverage);
    let (share, outcome) = tokio::join!(
        timeout_at(deadline, read_share(check, function.reads(), stores)),
        timeout_at(deadline, tried),
    );
    match outcome {
        Ok(Ok(())) => {}
        Ok(Err(problem)) if problem.kind == ProblemKind::Outdated => return Err(problem),
        Ok(Err(problem)) => explain += &format!("\nThe sample failed: {problem}"),
        Err(_) => explain += "\nThe sample was cut short, as it was slow.",
    }
    explain.extend(coverage.describe().map(|note| format!("\n{note}")));
    let read_share = share.ok().and_then(Result::ok).unwrap_or(1.0);
    Ok(Checked {
        reads_clock: function.reads_clock,
        stamps,
        columns,
        splitting: match check.stages.last().map(|it| it.cut) {
            None => splitting,
            Some(Cut::Blocks) => Splitting::Never,
            // Its positions are buckets.
            Some(Cut::Keys) => Splitting::Blocks,
        },
        lock,
        explain,
        read_share,
        flow,
        columns_read,
        hashes,
        preview,
        python: Box::default(),
    })
}

/// For a function that `reads` these columns of its `sources`.
pub fn columns_read(sources: &[TablePin], reads: &[SchemaRef]) -> ColumnsRead {
    let mut all = ColumnsRead::new();
    for (pin, schema) in sources.iter().zip(reads) {
        all.entry(pin.id).or_default().extend(schema.fields().iter().map(|it| it.name().clone()));
    }
    all
}

/// What holds of a function with `stages`, which was checked as if it had none.
pub fn in_stages(checked: Checked, sources: usize, stages: &str) -> Checked {
    let is_note = |line: &&str| line.starts_with("The sample");
    let notes = checked.explain.lines().skip_while(|line| !is_note(line));
    let caveat = "The sample's totals and windows cover only its own blocks.";
    let explain = iter::once(stages).chain(notes).chain([caveat]).collect::<Vec<_>>().join("\n");
    let arms = Vec::from_iter(checked.flow.iter().flat_map(|it| &it.bases).flatten().copied());
    let mut flow = checked.flow.map(|it| it.across_bundles(&checked.columns, sources));
    if let Some(flow) = &mut flow {
        // A source that is no arm of a union, and meets none, is in a join that the optimiser has dropped.
        let is_seen = |at: &usize| {
            arms.contains(at) || flow.meetings.iter().any(|&(a, b)| a != b && [a, b].contains(at))
        };
        let unseen = (0..sources).filter(|it| !is_seen(it));
        let hidden = unseen.flat_map(|a| (0..sources).map(move |b| (a.min(b), a.max(b))));
        flow.meetings = flow.meetings.iter().copied().chain(hidden).collect();
    }
    Checked { explain, flow, ..checked }
}

/// The columns that a function with this output would write.
pub fn columns(output: &SchemaRef, check: &Check) -> Result<Vec<Column>, Problem> {
    if make_whole_table(&check.stages) {
        let columns = rebundle_columnar::output_columns(output);
        return check.target.as_ref().map_or(columns, |target| fitted(output, target));
    }
    let columns = rebundle_columnar::output_columns_with_block(output, &check.block_column);
    match &check.target {
        // A missing block column has a plainer message than a difference has.
        Some(target) if output.column_with_name(&check.block_column).is_some() => {
            fitted(output, target)
        }
        _ => columns,
    }
}

/// The output's columns, with the target's types for those that it already has. The catalog
/// decides about added and missing ones, since it knows whether the schema may evolve.
fn fitted(output: &SchemaRef, target: &[Column]) -> Result<Vec<Column>, Problem> {
    let column = |field: &FieldRef| {
        let alone = Schema::new([Arc::clone(field)]);
        match target.iter().find(|column| column.name == *field.name()) {
            Some(known) => {
                rebundle_columnar::check_fits(&alone, std::slice::from_ref(known))?;
                Ok(known.clone())
            }
            None => Ok(rebundle_columnar::output_columns(&alone)?.remove(0)),
        }
    };
    output.fields().iter().map(column).collect()
}

/// Fills `preview` as rows come, so that a deadline keeps what there is.
async fn try_out(
    function: &Arc<SqlFunction>,
    splitting: Splitting,
    check: &Check,
    stores: &Stores,
    preview: &mut Vec<Row>,
    coverage: &mut Coverage,
) -> Result<(), Problem> {
    for bundle in &check.samples {
        if preview.len() >= check.preview_rows {
            break;
        }
        let mut sample = Sample::new(&check.sources, function.reads(), bundle, stores)?;
        let ranges: Vec<_> = match splitting {
            Splitting::Never => sample.start_and_whole().collect(),
            Splitting::Rows | Splitting::Blocks => iter::from_fn(|| sample.next_range()).collect(),
        };
        let earlier = preview.len();
        for blocks in ranges {
            let gather = async |rows: &mut Vec<Row>, most| {
                let inputs = sample.routed(function.routes(), blocks);
                let gathered = gather(function, splitting, inputs, rows, most).await;
                gathered.map_err(|it| sample.unread().unwrap_or(Problem::invalid(it.to_string())))
            };
            if splitting == Splitting::Never {
                let (mut rows, is_whole) = (Vec::new(), blocks == sample.bundle);
                match gather(&mut rows, check.preview_rows - earlier).await {
                    Err(_) if !is_whole => continue,
                    outcome => outcome?,
                }
                preview.splice(earlier.., rows);
                coverage.add(blocks);
                coverage.is_inexact = !is_whole;
            } else if preview.len() < check.preview_rows {
                coverage.add(blocks);
                gather(preview, check.preview_rows).await?;
            }
        }
    }
    Ok(())
}

/// Adds one call's output to `rows`, until there are `most`.
async fn gather(
    function: &Arc<SqlFunction>,
    splitting: Splitting,
    inputs: Vec<Input>,
    rows: &mut Vec<Row>,
    most: usize,
) -> Result<(), Fault> {
    // One call may compute for hours without yielding, so it gets a thread that can be left.
    let (sender, mut output) = mpsc::channel(1);
    let function = Arc::clone(function);
    let call = tokio::task::spawn_blocking(move || {
        tokio::runtime::Handle::current().block_on(emit(function, splitting, inputs, sender))
    });
    while let Some(row) = output.recv().await {
        rows.push(row);
        if rows.len() >= most {
            return Ok(());
        }
    }
    call.await.unwrap_or_else(|error| Err(Fault::failed(error.to_string())))
}

/// Sends the function's output as text, until nobody listens.
async fn emit(
    function: Arc<SqlFunction>,
    splitting: Splitting,
    inputs: Vec<Input>,
    rows: mpsc::Sender<Row>,
) -> Result<(), Fault> {
    let attempt = async |inputs: Vec<Input>, frugal, has_sent: &mut bool| {
        let counts = vec![SAMPLE_ROWS as u64; function.reads().len()];
        let mut output = Arc::clone(&function).call(Call::alone(inputs, counts, frugal));
        while let Some(batch) = output.try_next().await? {
            for row in 0..batch.num_rows() {
                *has_sent = true;
                if rows.send(cells(&batch, row)?).await.is_err() {
                    return Ok(());
                }
            }
        }
        Ok::<_, Fault>(())
    };
    let call = async |inputs: Vec<Input>| {
        let mut has_sent = false;
        match attempt(inputs.clone(), false, &mut has_sent).await {
            Err(Fault::Memory(_)) if !has_sent => attempt(inputs, true, &mut has_sent).await,
            outcome => outcome,
        }
    };
    if splitting != Splitting::Rows {
        return call(inputs).await;
    }
    // From one row up, since each may give millions.
    let (mut pace, mut pieces) = (Pace::default(), Pieces::new(inputs));
    while !rows.is_closed()
        && let Some((piece, count)) = pieces.next(pace.rows()).await?
    {
        let started = Instant::now();
        call(piece).await?;
        pace.observe(count, started.elapsed(), 0.0, 1);
    }
    Ok(())
}

pub fn cells(batch: &RecordBatch, row: usize) -> Result<Row, Fault> {
    let cell = |array: &ArrayRef| {
        let text = to_text(&array.slice(row, 1))?;
        Ok(text.iter().flatten().next().map(|text| shorten(text, MAX_CELL_CHARS)))
    };
    batch.columns().iter().map(cell).collect()
}

/// The share of the first sampled files' bytes that is in the columns of `reads`.
pub async fn read_share(check: &Check, reads: &[SchemaRef], stores: &Stores) -> Result<f64, Fault> {
    // Only a dry run shows it, so a submit need not wait for the store.
    if check.preview_rows == 0 {
        return Ok(1.0);
    }
    let sampled = check.samples.iter().take(1).flat_map(|(_, files)| files.iter().zip(reads));
    let first_files = sampled.filter_map(|(files, schema)| Some((files.first()?, schema)));
    let measure = async |(file, schema): (&SourceFile, &SchemaRef)| {
        let store = stores.bucket(&file.bucket)?;
        let footer = Footer::read(&store, &file.key, file.bytes, &file.etag).await?;
        let footer = footer.project(&file.key, file.origin.projection.as_deref())?;
        let names = schema.fields().iter().map(|field| field.name().as_str());
        Ok::<_, Fault>((footer.compressed_bytes(names), file.bytes))
    };
    let sizes = try_join_all(first_files.map(measure)).await?;
    let (read, all) = sizes.iter().fold((0, 0), |sum, size| (sum.0 + size.0, sum.1 + size.1));
    Ok(if all == 0 { 1.0 } else { read as f64 / all as f64 })
}

/// A plan's text with its bytes as SQL writes them. DataFusion lists them in decimal.
pub fn with_hex(plan: &str) -> String {
    static BYTES: LazyLock<Regex> = LazyLock::new(|| {
        let pattern = r#"\b(?:Large|FixedSize)?Binary(?:View)?\((?:\d+, )?"([\d,]*)"\)"#;
        Regex::new(pattern).expect("a valid pattern")
    });
    let hex = |found: &Captures| {
        let bytes = found[1].split(',').filter_map(|byte| byte.parse::<u8>().ok());
        bytes.fold("0x".to_owned(), |hex, byte| hex + &format!("{byte:02x}"))
    };
    BYTES.replace_all(plan, hex).into_owned()
}

pub fn shorten(text: &str, chars: usize) -> String {
    match text.char_indices().nth(chars) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text.to_owned(),
    }
}
