//! The commands of one team of analysts, which has a pipeline in a namespace of its own.

use std::collections::BTreeMap;
use std::fs;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use itertools::Itertools;
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use rebundle_model::api::nodes::Role;
use rebundle_testkit::{Output, read_parquet};
use serde_json::Value;

use super::imports::Imports;
use super::model::{Reach, Row, Rows, Step, TARGETS, Table};
use super::record::{Act, Call};
use crate::iceberg;
use crate::record::{DONE, OVERLOADED, Time, UNKNOWN};
use crate::recorder::{Recorder, complaint};

/// What a team remembers of its own commands.
#[derive(Clone, Default)]
pub struct Memory {
    pub calls: Vec<Call>,
    /// Each table's standing runs, oldest first.
    pub runs: BTreeMap<Table, Vec<(String, Step)>>,
    imports: Imports,
    pub analyst: String,
}

pub struct Team<'a> {
    pub recorder: &'a Recorder<'a>,
    pub memory: Mutex<Memory>,
    pub namespace: String,
}

impl<'a> Team<'a> {
    pub fn new(recorder: &'a Recorder<'a>) -> Self {
        let team =
            Self { recorder, memory: Mutex::default(), namespace: recorder.fresh_name("team") };
        team.memory.lock().analyst = team.add_analyst(&team.namespace);
        team
    }

    pub fn import(&self, rng: &mut ChaCha8Rng, table: Table, forks: bool) {
        let (shell, name) = (self.recorder.cluster, self.recorder.fresh_name("export"));
        let (arguments, rows) = match (table, &mut self.memory.lock().imports) {
            (Table::Logs, it) => (it.extend(rng, shell, &name, forks), it.logs.clone()),
            (_, it) => (it.list_tokens(rng, shell, &name), it.tokens.clone()),
        };
        let line = self.as_analyst(format!("import {} {arguments}", self.name(table)));
        self.send(table, &line, |_| Act::Import(rows));
    }

    /// A new run's ID and command. Its SQL gives so many copies of each row.
    pub fn run_line(&self, table: Table, step: Step, copies: usize) -> (String, String) {
        let (id, (extension, text)) = (self.recorder.fresh_name("run"), table.function(step));
        self.recorder
            .cluster
            .write(&format!("{id}.{extension}"), vec![text; copies].join(" UNION ALL "));
        let mut line =
            format!("run {id}.{extension} --id {id} --into {table} --namespace {}", self.namespace);
        if extension == "sql" {
            line += &format!(" --param adds={}", step.adds);
        }
        if let Reach::Bundle(bundle) = step.reach {
            line += &format!(" --blocks {}:+1k", bundle * 1000);
        }
        if step.wide {
            line += " --evolve-schema";
        }
        (id, line)
    }

    /// `meanwhile` is done between a cancel and a resume.
    pub fn run(&self, table: Table, step: Step, meanwhile: Option<&mut dyn FnMut()>) {
        let ((id, mut line), begin) = (self.run_line(table, step, 1), self.recorder.now());
        if !self.memory.lock().runs.contains_key(&table) {
            let key = match table {
                Table::Totals => "token",
                Table::Latest => "block_number,token",
                _ => "block_number,log_index",
            };
            line += &format!(" --unique {key} --check 'amount > {}'", -(1_i64 << 40));
        }
        let send = |line: String| self.until_known(&self.as_analyst(line));
        if let Some(meanwhile) = meanwhile
            && send(format!("{line} --detach")).code == DONE
        {
            send(format!("cancel {id}"));
            send(format!("wait {id}"));
            meanwhile();
            send(format!("resume {id}"));
        }
        let output = send(line.clone());
        self.note(begin, table, line, Act::Run(step), (output.code, complaint(&output)));
        if output.code == DONE {
            self.memory.lock().runs.entry(table).or_default().push((id, step));
        }
    }

    pub fn break_a_check(&self, table: Table, step: Step, repeats_keys: bool) {
        let (_, line) = match repeats_keys {
            true => self.run_line(table, step, 2),
            false => self.run_line(table, Step { adds: -(1 << 50), ..step }, 1),
        };
        self.send(table, &self.as_analyst(line), |_| Act::BadRun);
    }

    /// Of the newest run that made all of the table anew.
    pub fn diff(&self, table: Table) {
        let runs = self.memory.lock().runs[&table].clone();
        let (_, step) = runs.iter().rfind(|(_, step)| step.reach == Reach::All).unwrap();
        let step = Step { wide: runs.iter().any(|(_, step)| step.wide), ..*step };
        let line = self.as_analyst(self.run_line(table, step, 1).1 + " --diff");
        self.send(table, &line, |output| {
            let count = |name| output.json::<Value>()[name].as_u64().unwrap();
            let counts =
                (output.code == DONE).then(|| ["added", "removed", "bundles_changed"].map(count));
            Act::Diff(step, counts.unwrap_or_default())
        });
    }

    /// As the operator, since the run's owner may be revoked.
    pub fn roll_back(&self, table: Table) {
        let (run, _) = self.memory.lock().runs[&table].last().unwrap().clone();
        let line = format!("rollback {run} --id {}", self.recorder.fresh_name("undo"));
        if self.send(table, &line, |_| Act::Rollback).code == DONE {
            self.memory.lock().runs.get_mut(&table).unwrap().pop();
        }
    }

    /// Follows a refresh to its end.
    pub fn refresh(&self, table: Table, downstream: bool) -> i32 {
        let option = if downstream { "--downstream" } else { "" };
        let line = self.as_analyst(format!("refresh {} {option}", self.name(table)));
        let (begin, output) = (self.recorder.now(), self.recorder.run(&line));
        let named =
            TARGETS.into_iter().filter(|it| *it == table || downstream && it.rests_on(table));
        let is_covered = |it: &Table| named.clone().any(|named| named.rests_on(*it));
        let act = refreshed(TARGETS.into_iter().filter(is_covered).collect(), false, &output);
        self.note(begin, table, line, act, (output.code, complaint(&output)));
        output.code
    }

    /// Starts the daily job. What this returns waits for it, and cancels it first if told to.
    pub fn start_a_refresh(&self) -> impl FnOnce(bool) {
        let name = self.name(Table::Logs);
        let line = self.as_analyst(format!("refresh {name} --downstream --detach"));
        let (begin, mut output) = (self.recorder.now(), self.recorder.run(&line));
        move |cancels| {
            if output.code == DONE {
                let id = output.json::<Value>()["run"].take();
                if cancels {
                    self.until_known(&self.as_analyst(format!("cancel {id}")));
                }
                output = self.until_known(&self.as_analyst(format!("wait {id}")));
            }
            let act = refreshed(TARGETS.into(), true, &output);
            self.note(begin, Table::Logs, line, act, (output.code, complaint(&output)));
        }
    }

    pub fn stale(&self, table: Table) {
        self.send(table, &self.as_analyst(format!("stale {}", self.name(table))), |output| {
            let listed: Vec<Value> = if output.code == DONE { output.json() } else { Vec::new() };
            let blocks = |it: &Value| it["start"].as_i64().unwrap()..it["end"].as_i64().unwrap();
            Act::Stale(listed.iter().map(blocks).collect())
        });
    }

    /// By Iceberg from either catalog, by `query` or by `export`.
    pub fn read(&self, rng: &mut ChaCha8Rng, table: Table) {
        let (cluster, name, begin) = (self.recorder.cluster, self.name(table), self.recorder.now());
        if rng.random_bool(0.4) {
            let url = cluster.of(Role::Catalog).choose(rng).unwrap().url();
            let read =
                cluster.block_on(iceberg::batches(cluster.client().connection(), &url, &name));
            let rows = read.as_deref().map(rows_of).unwrap_or_default();
            let outcome = read.err().unwrap_or_default();
            if outcome.0 != UNKNOWN {
                return self.note(
                    begin,
                    table,
                    format!("Iceberg's {name}"),
                    Act::Read(rows),
                    outcome,
                );
            }
        }
        if rng.random_bool(0.5) {
            self.send(table, &self.as_analyst(format!("query 'SELECT * FROM {name}'")), |output| {
                let rows: Rows = if output.code == DONE { output.json() } else { Vec::new() };
                Act::Read(rows.into_iter().sorted().collect())
            });
        } else {
            let folder = cluster.path(self.recorder.fresh_name("read"));
            let line = self.as_analyst(format!("export {name} '{}'", folder.display()));
            self.send(table, &line, |output| match output.code {
                DONE => Act::Read(rows_of(&read_parquet(&folder))),
                _ => Act::Read(Vec::new()),
            });
            let _it_may_have_failed = fs::remove_dir_all(folder);
        }
    }

    pub fn name(&self, table: Table) -> String {
        format!("{}.{table}", self.namespace)
    }

    pub fn as_analyst(&self, line: String) -> String {
        format!("{line} --cluster {}.json", self.memory.lock().analyst)
    }

    pub fn send(&self, table: Table, line: &str, act: impl FnOnce(&Output) -> Act) -> Output {
        let begin = self.recorder.now();
        let output = self.until_known(line);
        self.note(begin, table, line.into(), act(&output), (output.code, complaint(&output)));
        output
    }

    pub fn until_known(&self, line: &str) -> Output {
        let mut tries = std::iter::repeat_with(|| self.recorder.run(line));
        tries.find(|output| !matches!(output.code, UNKNOWN | OVERLOADED)).unwrap()
    }

    fn note(&self, begin: Time, table: Table, line: String, act: Act, (code, said): (i32, String)) {
        let calls = &mut self.memory.lock().calls;
        calls.push(Call { begin, end: self.recorder.now(), line, table, act, code, said });
    }
}

fn refreshed(covers: Vec<Table>, interrupted: bool, output: &Output) -> Act {
    let answer: Value = serde_json::from_str(&output.stdout).unwrap_or_default();
    let tables = answer["tables"].as_array().into_iter().flatten();
    let computed = tables.map(|it| it["bundles"].as_u64().unwrap()).sum();
    Act::Refresh { covers, interrupted, computed }
}

fn rows_of(batches: &[RecordBatch]) -> Rows {
    let row = |batch: &RecordBatch, index| {
        let cell =
            |name| batch.column_by_name(name)?.as_primitive::<Int64Type>().iter().nth(index)?;
        let [block_number, log_index, extra] = ["block_number", "log_index", "extra"].map(cell);
        let [token, amount] = ["token", "amount"].map(|name| cell(name).unwrap_or(i64::MIN));
        Row { block_number, log_index, token, amount, extra }
    };
    let rows = batches.iter().flat_map(|it| (0..it.num_rows()).map(move |index| row(it, index)));
    rows.sorted().collect()
}
