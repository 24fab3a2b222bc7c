//! Plays a script as a user would. It reads answers as plain JSON, so it suits earlier releases too.

use std::collections::BTreeMap;
use std::path::Path;
use std::rc::Rc;

use itertools::Itertools;
use object_store::ObjectStoreExt;
use rebundle_testkit::{Cluster, Output, Shell, Signal};
use serde_json::Value;

use super::{Driver, FOLDER_BYTES, Outcome, Tables, files};
use crate::script::chain::{Chain, Columns, Row, blocks_of, in_bundle};
use crate::script::{Import, Name, Step};

/// Whatever a slow machine pauses, no lease runs out.
const UP: &str = "--workers 1 --slots 2 --lease 60s";

pub struct CommandLine<'a> {
    chain: &'a Chain,
    cluster: Cluster,
    steps: usize,
    /// Each table's ID and version, when they were last read.
    versions: BTreeMap<Name, [Value; 2]>,
}

fn version(table: &Value) -> [Value; 2] {
    [table["id"].clone(), table["version"].clone()]
}

fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

/// The command was refused, or else ended with one of these codes.
fn refusal(output: &Output, codes: &[i32]) -> Option<Outcome> {
    assert!(output.code == 2 || codes.contains(&output.code), "{output}");
    (output.code == 2).then(|| Outcome::refused(output.stderr.trim()))
}

impl<'a> CommandLine<'a> {
    pub fn start(binary: &Path, chain: &'a Chain) -> Self {
        let cluster = Cluster::start_in(Shell::with_binary(binary).in_memory(FOLDER_BYTES), UP);
        Self { chain, cluster, steps: 0, versions: BTreeMap::new() }
    }

    fn import(&self, import: &Import, folder: &str, line: &str) -> Outcome {
        files::write(self.chain, import, &self.cluster.path(folder));
        let output = self.cluster.run(&format!("{line} --json"));
        refusal(&output, &[0]).unwrap_or_else(|| Outcome {
            is_new_version: self.versions.get(&import.name) != Some(&version(&output.json())),
            ..Outcome::default()
        })
    }

    /// A run is cancelled while the workers are frozen, so that it always stops at the same point.
    fn submit(&self, line: &str, id: &str, is_cancelled: bool) -> Outcome {
        let nodes: Vec<Value> = if is_cancelled { self.cluster.json("nodes") } else { Vec::new() };
        let signal = |signal| {
            let workers = nodes.iter().filter(|node| node["role"] == "worker");
            workers.for_each(|it| self.cluster.signal(it["pid"].as_u64().unwrap() as u32, signal));
        };
        signal(Signal::STOP);
        let refused = refusal(&self.cluster.run(&format!("{line} --detach")), &[0]);
        if is_cancelled && refused.is_none() {
            self.cluster.run(&format!("cancel {id}"));
        }
        signal(Signal::CONT);
        refused.unwrap_or_else(|| self.wait(id))
    }

    fn wait(&self, id: &str) -> Outcome {
        let waited = self.cluster.run(&format!("wait {id}"));
        assert!(waited.code <= 1, "{waited}");
        let status: Value = self.cluster.json(&format!("status {id} --bundles"));
        let state = |it: &Value| {
            (
                it["first_block"].as_u64().unwrap(),
                serde_json::from_value(it["state"].clone()).unwrap(),
            )
        };
        Outcome::of_run(
            status["state"] == "done",
            status["resumable"] == true,
            &list(&status["bundles"]).iter().map(state).collect_vec(),
            waited.stderr.trim().into(),
        )
    }

    fn repair(&self, verify: &str, id: &str, is_cancelled: bool) -> Outcome {
        let verified = self.cluster.run(verify);
        if let Some(refused) = refusal(&verified, &[0, 1]) {
            return refused;
        }
        let lines = verified.stderr.lines().filter_map(|it| it.trim().strip_prefix("rebundle "));
        let lines = lines.take(if is_cancelled { 1 } else { usize::MAX }).collect_vec();
        assert_eq!(lines.is_empty(), verified.code == 0, "{verified}");
        Outcome::of_all(lines.iter().enumerate().map(|(number, line)| {
            let id = super::repair_id(id, number);
            self.submit(&format!("{line} --id {id}"), &id, is_cancelled)
        }))
    }

    /// No command shows where a bundle's files are, so this asks the catalog's API.
    fn lose(&self, table: Name, bundle: usize) -> Outcome {
        if !self.versions.contains_key(&table) {
            return Outcome::refused("there is no such table");
        }
        let connection = self.cluster.connection();
        let url = format!("{}/api/v1/tables/{table}/files", connection.catalogs[0]);
        let client = reqwest::blocking::Client::builder().no_proxy().tls_certs_only([]).build();
        let answer = client.unwrap().get(url).bearer_auth(connection.token.expose()).send();
        let answer: Value = answer.and_then(|it| it.error_for_status()?.json()).unwrap();
        let blocks = blocks_of(bundle..bundle + 1);
        let is_there =
            |it: &&Value| blocks.contains(&(it["blocks"]["start"].as_u64().unwrap() as u32));
        let mut files = list(&answer["content"]["target"]).iter().flat_map(|it| list(&it["files"]));
        let Some(file) = files.find(is_there) else { return Outcome::refused("it has no file") };
        let store = rebundle_s3::connect(&connection.store).unwrap();
        self.cluster.block_on(store.delete(&file["key"].as_str().unwrap().into())).unwrap();
        Outcome::default()
    }

    fn retain_for(&mut self, time: &str) {
        self.cluster.stop(Signal::TERM);
        self.cluster.up(&format!("--retention {time}"));
    }

    /// Nothing if a file is missing.
    fn query(&self, tables: &[Name], filter: &str) -> Option<BTreeMap<Name, Vec<Row>>> {
        let select = |name: &Name| {
            let Columns { index, value, .. } = self.chain.columns(name.dataset());
            format!(
                "select '{name}' as name, block_number, {index} as k, {value} as v from {name} {filter}"
            )
        };
        let sql = tables.iter().map(select).join(" union all ");
        let output = self.cluster.run(&format!("query --csv \"{sql}\""));
        if output.code != 0 {
            assert!(
                output.stderr.contains("it is gone"),
                "exit {}: {}",
                output.code,
                output.stderr
            );
            return None;
        }
        let mut rows: BTreeMap<_, _> = tables.iter().map(|name| (*name, Vec::new())).collect();
        for line in output.stdout.lines().skip(1) {
            let (name, block, index, value) = line.split(',').collect_tuple().unwrap();
            let (block, index) = (block.parse().unwrap(), index.parse().unwrap());
            let row = Row { block, index, value: value.parse().unwrap() };
            rows.get_mut(&name.parse().unwrap()).unwrap().push(row);
        }
        rows.values_mut().for_each(|rows| rows.sort_unstable());
        Some(rows)
    }
}

impl Driver for CommandLine<'_> {
    fn perform(&mut self, step: &Step) -> Outcome {
        self.steps += 1;
        let path = &match step {
            Step::Import(it) => format!("{}/{}", "i".repeat(self.steps), files::folder_name(it)),
            _ => "function.sql".into(),
        };
        let (line, is_cancelled) =
            (step.command(path).unwrap_or_default(), step.cancels().is_some());
        let run = |cluster: &Cluster| refusal(&cluster.run(&line), &[0]);
        match step {
            Step::Import(import) => self.import(import, path, &line),
            Step::Run { id, function, .. } => {
                self.cluster.write(path, function.sql(self.chain));
                self.submit(&line, &id.to_string(), is_cancelled)
            }
            Step::Redo { id, .. } | Step::Rollback { id, .. } | Step::RestoreTo { id, .. } => {
                self.submit(&line, &id.to_string(), is_cancelled)
            }
            Step::Resume(id) => run(&self.cluster).unwrap_or_else(|| self.wait(&id.to_string())),
            Step::Close(_)
            | Step::Declare(_)
            | Step::Publish { .. }
            | Step::Drop(_)
            | Step::Restore(_) => run(&self.cluster).unwrap_or_default(),
            Step::Lose { table, bundle } => self.lose(*table, *bundle),
            Step::Repair { id, .. } => self.repair(&line, &id.to_string(), is_cancelled),
            Step::Expire => {
                self.retain_for("0s");
                self.cluster.ok(&line);
                self.retain_for("7d");
                Outcome::default()
            }
        }
    }

    fn read(&mut self) -> Tables {
        let name = |table: &Value| table["name"].as_str()?.rsplit('.').next()?.parse().ok();
        let tables: Vec<Value> = self.cluster.json("tables");
        self.versions = tables.iter().map(|it| (name(it).unwrap(), version(it))).collect();
        let names = self.versions.keys().copied().collect_vec();
        let all = if names.is_empty() { None } else { self.query(&names, "") };
        let read = |name: Name, bundle: usize| match &all {
            Some(all) => Some(Rc::from(in_bundle(&all[&name], bundle))),
            None => {
                let blocks = blocks_of(bundle..bundle + 1);
                let (first, last) = (blocks.start, blocks.end - 1);
                let filter = format!("where block_number between {first} and {last}");
                Some(self.query(&[name], &filter)?.remove(&name)?.into())
            }
        };
        names.iter().map(|name| (*name, std::array::from_fn(|it| read(*name, it)))).collect()
    }
}
