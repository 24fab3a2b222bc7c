//! The command for each request, and the answer in its output.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema};
use rebundle_model::api::tables::TableDetail;
use rebundle_model::{BUNDLE_BLOCKS, RunId};
use rebundle_testkit::{Output, Shell, read_parquet};
use serde::Deserialize;
use serde_json::Value;

use crate::oracle::LOGS;
use crate::record::{Answer, Change, DONE, Mode, NOT_DONE, Request, Work, draft, name_of};
use crate::source::CHURN;
use crate::upkeep::Step;

#[derive(Deserialize)]
struct Verified {
    damaged: Vec<Damage>,
}

#[derive(Deserialize)]
struct Damage {
    first_block: u64,
    made_by: RunId,
}

/// The command may use `folder`, which does not exist yet.
pub fn command_line(shell: &Shell, request: &Request, folder: &str) -> String {
    match request {
        Request::Submit { run, work, follow } => {
            let run_file = |(name, text): (String, String), arguments: String| {
                // Another client may be submitting the same run, so each has its own copy.
                fs::create_dir(shell.path(folder)).unwrap();
                shell.write(&format!("{folder}/{name}"), text);
                format!("run {folder}/{name} {arguments}")
            };
            let command = match work {
                Work::Function(function) => run_file(function.file(run), function.arguments()),
                Work::Question(it) => run_file(
                    (format!("{run}.{}", it.extension), it.text.replace("$RUN", run.as_str())),
                    format!("--from {LOGS} --into {} --per-bundle", it.into),
                ),
                Work::Rollback(earlier) => format!("rollback {earlier}"),
                Work::Restore { table, to } => format!("restore {table} --to {to}"),
                Work::Redo { earlier, options } => format!("redo {earlier} {options}"),
                Work::Invalid(command) => command.clone(),
            };
            format!("{command} --id {run}{}", if *follow { "" } else { " --detach" })
        }
        Request::ReuseId(run) => format!("run plain.sql --into refused --id {run} --detach"),
        Request::Wait(run) => format!("wait {run}"),
        Request::Status(run) => format!("status {run} --bundles"),
        Request::Runs => "runs --all".into(),
        Request::Cancel(run) => format!("cancel {run}"),
        Request::Resume(run) => format!("resume {run}"),
        Request::Close(run) => format!("close {run}"),
        Request::Job(job) => format!("job {job}"),
        Request::Import { source, label } => format!("import {source} {label} --replace"),
        Request::ExportChurn => format!("export {CHURN} {folder}"),
        Request::Publish { table, name } => {
            format!("publish {} --as {name} --allow-shrink", name_of(table))
        }
        Request::Drop(table) => format!("drop {}", name_of(table)),
        Request::Change { name, change } => match change {
            Change::Import { letters, mode } => {
                let flag = match mode {
                    Mode::Plain => "",
                    Mode::Append => "--append",
                    Mode::Replace => "--replace",
                };
                format!("import {name} {name}-{letters} {flag}")
            }
            Change::Publish => format!("publish {} --as {name} --allow-shrink", draft(name)),
            Change::Drop => format!("drop {name}"),
            Change::Restore => format!("restore {name}"),
        },
        Request::Export(table) | Request::Look(table) => format!("export {table} {folder}"),
        Request::Table(table) => format!("table {table}"),
        Request::AddUser(user) => format!("user add {} --out {user}.json", name_of(user)),
        Request::Revoke(user) => format!("user revoke {}", name_of(user)),
        Request::Iceberg(_)
        | Request::Travel { .. }
        | Request::Hinted(_)
        | Request::Library(_)
        | Request::Damage { .. }
        | Request::Spoil(_)
        | Request::WithKeys(_)
        | Request::Reserve(_)
        | Request::Outdated { .. }
        | Request::AsUser { .. } => unreachable!("{request:?} is no command"),
        Request::Query(table) => format!("query 'SELECT * FROM {table}'"),
        Request::Verify(table) => format!("verify {table}"),
        Request::Gc => "gc".into(),
        Request::Upkeep { pipeline, step } => step.command_line(shell, pipeline, folder),
    }
}

pub fn answer(request: &Request, output: &Output, folder: &Path) -> Answer {
    if !matches!(output.code, DONE | NOT_DONE) || output.stdout.is_empty() {
        return Answer::Nothing;
    }
    match request {
        Request::Cancel(_) if output.json::<Value>()["withdrawn"] == true => Answer::Withdrawn,
        Request::Submit { follow: true, .. }
        | Request::Wait(_)
        | Request::Status(_)
        | Request::Cancel(_)
        | Request::Close(_)
        | Request::Resume(_) => Answer::Runs(vec![output.json()]),
        Request::Runs => Answer::Runs(output.json()),
        Request::Job(_) => Answer::Job(output.json()),
        Request::Export(_) | Request::ExportChurn | Request::Look(_) => {
            let version = output.json::<Value>()["version"].as_u64();
            Answer::rows(version, &read_parquet(folder))
        }
        Request::Query(_) => Answer::rows(None, from_json(&output.json::<Vec<_>>()).as_slice()),
        Request::Verify(_) => {
            let damaged = output.json::<Verified>().damaged.into_iter();
            Answer::Damaged(
                damaged.map(|it| (it.first_block / BUNDLE_BLOCKS, it.made_by)).collect(),
            )
        }
        Request::Table(_) => {
            let table: TableDetail = output.json();
            let holders = table.written.iter().flat_map(|written| {
                written.blocks.bundles().map(|bundle| (bundle.0, written.run.clone()))
            });
            let (version, rows) = (table.summary.pin.version.0, table.summary.rows);
            Answer::Holders { version, bundles: holders.collect(), rows }
        }
        Request::Upkeep { step, .. } => match step {
            Step::Finish(_) => Answer::Runs(vec![output.json()]),
            Step::Stale(_) => Answer::Stale(output.json()),
            Step::Refresh { .. } => Answer::Refreshed(output.json()),
            Step::DiffRun(_) | Step::DiffTables { .. } => Answer::Diff(output.json()),
            Step::Read(_) => Answer::rows(None, &read_parquet(folder)),
            _ => Answer::Nothing,
        },
        _ => Answer::Nothing,
    }
}

/// The rows that `query` printed, of a table that a [`crate::function::Function`] wrote.
fn from_json(rows: &[Value]) -> Option<RecordBatch> {
    let numbers = ["block_number", "n", "extra"].map(|it| Field::new(it, DataType::Int64, true));
    let labels = ["run", "input"].map(|it| Field::new(it, DataType::Utf8, true));
    let schema = Arc::new(Schema::new([&numbers[..], &labels].concat()));
    let mut decoder = arrow::json::ReaderBuilder::new(schema).build_decoder().unwrap();
    decoder.serialize(rows).unwrap();
    decoder.flush().unwrap()
}
