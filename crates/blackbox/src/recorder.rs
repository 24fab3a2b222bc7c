//! Sends each request through the command line, and writes down what came of it and when.

use std::fs;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rebundle_client::http_client;
use rebundle_model::RunId;
use rebundle_model::api::tables::TableDetail;
use rebundle_model::connection::Connection;
use rebundle_testkit::{Deployment, Node, Output, Signal, read_parquet};

use crate::iceberg;
use crate::oracle::{LOGS, Oracle};
use crate::record::{
    Answer, Call, DONE, Fault, INVALID, NOT_DONE, Request, Time, UNKNOWN, Work, parts,
};
use crate::source::CHURN;

/// Longer than any pause, so that a node that wakes up deposed has the chance to answer.
pub const HTTP_TIMEOUT: Duration = Duration::from_secs(20);

pub struct Recorder<'a> {
    pub cluster: &'a Deployment,
    pub calls: Mutex<Vec<Call>>,
    pub faults: Mutex<Vec<Fault>>,
    /// Clients and faults start nothing new.
    pub winding_down: AtomicBool,
    /// Something has hung: commands are killed, so that the record can be checked and kept.
    pub giving_up: AtomicBool,
    began: Instant,
    serial: AtomicU64,
}

impl<'a> Recorder<'a> {
    pub fn new(cluster: &'a Deployment) -> Self {
        Self {
            cluster,
            calls: Mutex::default(),
            faults: Mutex::default(),
            winding_down: false.into(),
            giving_up: false.into(),
            began: Instant::now(),
            serial: 0.into(),
        }
    }

    pub fn now(&self) -> Time {
        self.began.elapsed().as_micros() as Time
    }

    pub fn fresh_name(&self, prefix: &str) -> String {
        format!("{prefix}{}", self.serial.fetch_add(1, Relaxed))
    }

    /// Sleeps, and says whether to go on afterwards. Winding down cuts it short.
    pub fn pause(&self, millis: u64) -> bool {
        let until = Instant::now() + Duration::from_millis(millis);
        while Instant::now() < until && !self.winding_down.load(Relaxed) {
            sleep(Duration::from_millis(20));
        }
        !self.winding_down.load(Relaxed)
    }

    /// Loads a table from one catalog process, past the proxies.
    pub fn read_iceberg(&self, catalog: &Node, table: &str) {
        let (connection, url) = (self.cluster.client().connection(), catalog.url());
        let read = || self.cluster.block_on(iceberg::read(connection, &url, table));
        self.note(Request::Iceberg(table.into()), read);
    }

    /// Loads a table in the same way, and reads it as a run left it.
    pub fn travel(&self, catalog: &Node, table: &str, run: &RunId) {
        let (connection, url) = (self.cluster.client().connection(), catalog.url());
        let read = || self.cluster.block_on(iceberg::read_tag(connection, &url, table, run));
        self.note(Request::Travel { table: table.into(), run: run.clone() }, read);
    }

    /// Does what the manual says to do before the cluster is stopped, and then asks only the store.
    pub fn read_by_hint(&self, table: &str) {
        self.note(Request::Hinted(table.into()), || {
            let output = self.run(&format!("table {table}"));
            if output.code != DONE {
                return ((output.code, output.stderr), Answer::Nothing);
            }
            let place = output.json::<TableDetail>().iceberg.expect("it is a target");
            self.cluster.block_on(iceberg::read_hinted(self.cluster.client().connection(), &place))
        });
    }

    pub fn read_with_a_library(&self, oracle: &Oracle, table: &str) {
        let polars = table.ends_with(['0', '2', '4', '6', '8']);
        let read = || match oracle.read(self.cluster.client().connection(), table, polars) {
            // A library's batches do not end where files do, so they say nothing about order.
            Ok(rows) => {
                let answer = Answer::Rows { version: None, bundles: parts(&rows), in_order: true };
                ((DONE, String::new()), answer)
            }
            Err(error) => ((NOT_DONE, error), Answer::Nothing),
        };
        self.note(Request::Library(table.into()), read);
    }

    /// Sends one scheduler process what a late copy of a cancel, resume or close would hold.
    pub fn send_outdated(&self, scheduler: &Node, run: &RunId, verb: &str, revision: u64) {
        let url = scheduler.url();
        let post = (http_client(&url, None).unwrap())
            .post(format!("{url}/api/v1/runs/{run}/{verb}?revision={revision}"))
            .bearer_auth(self.cluster.client().connection().token.expose())
            .timeout(HTTP_TIMEOUT);
        let exchange = async {
            let response = post.send().await?;
            reqwest::Result::Ok((response.status().as_u16(), response.text().await?))
        };
        let request = Request::Outdated { run: run.clone(), verb: verb.into(), revision };
        self.note(request, || match self.cluster.block_on(exchange) {
            Ok((200, body)) => {
                ((DONE, String::new()), Answer::Runs(vec![serde_json::from_str(&body).unwrap()]))
            }
            Ok((409, body)) => ((INVALID, body), Answer::Nothing),
            Ok((503, body)) => ((UNKNOWN, body), Answer::Nothing),
            Ok((_, body)) => ((NOT_DONE, body), Answer::Nothing),
            Err(error) => ((UNKNOWN, error.to_string()), Answer::Nothing),
        });
    }

    pub fn send_as(&self, user: &str, node: &Node, (method, path): (&str, &str)) {
        let file = fs::read(self.cluster.path(format!("{user}.json"))).unwrap();
        let Connection { token, .. } = serde_json::from_slice(&file).unwrap();
        let url = node.url();
        let http = (http_client(&url, None).unwrap())
            .request(method.parse().unwrap(), format!("{url}/api/v1/{path}"))
            .bearer_auth(token.expose())
            .timeout(HTTP_TIMEOUT);
        let request =
            Request::AsUser { user: user.into(), method: method.into(), path: path.into() };
        self.note(request, || match self.cluster.block_on(async { http.send().await }) {
            Ok(reply) if reply.status() == 503 => ((UNKNOWN, "503".into()), Answer::Nothing),
            Ok(reply) => ((DONE, String::new()), Answer::HttpStatus(reply.status().as_u16())),
            Err(error) => ((UNKNOWN, error.to_string()), Answer::Nothing),
        });
    }

    /// Writes down a call that is no command, with the exit code and message that one would give.
    fn note(&self, request: Request, call: impl FnOnce() -> ((i32, String), Answer)) {
        let begin = self.now();
        let ((code, said), answer) = call();
        self.calls.lock().push(Call { begin, end: self.now(), request, code, said, answer });
    }

    pub fn send(&self, request: Request) -> Call {
        let folder = self.fresh_name("read-");
        let line = self.command_line(&request, &folder);
        let begin = self.now();
        let output = self.run(&line);
        let end = self.now();
        let answer = self.answer(&request, &output, &folder);
        let _only_reads_make_it = fs::remove_dir_all(self.cluster.path(folder));
        let said = output.stderr.find("error:").map_or(&*output.stderr, |at| &output.stderr[at..]);
        let said = if output.code == DONE { String::new() } else { said.to_owned() };
        let call = Call { begin, end, request, code: output.code, said, answer };
        self.calls.lock().push(call.clone());
        call
    }

    pub fn until_known(&self, request: &Request) -> Call {
        loop {
            let call = self.send(request.clone());
            if call.code != UNKNOWN {
                return call;
            }
        }
    }

    pub fn run(&self, line: &str) -> Output {
        let mut command = self.cluster.spawn(&format!("{line} --json"));
        while !command.has_ended() {
            if self.giving_up.load(Relaxed) {
                command.signal(Signal::KILL);
            }
            sleep(Duration::from_millis(5));
        }
        command.finish()
    }

    fn command_line(&self, request: &Request, folder: &str) -> String {
        match request {
            Request::Submit { run, work, follow } => {
                let run_file = |(name, text): (String, String), arguments: String| {
                    // Another client may be submitting the same run, so each has its own copy.
                    fs::create_dir(self.cluster.path(folder)).unwrap();
                    self.cluster.write(&format!("{folder}/{name}"), text);
                    format!("run {folder}/{name} {arguments}")
                };
                let command = match work {
                    Work::Function(function) => run_file(function.file(run), function.arguments()),
                    Work::Question(it) => run_file(
                        (format!("{run}.{}", it.extension), it.text.replace("$RUN", run.as_str())),
                        format!("--from {LOGS} --into {}", it.into),
                    ),
                    Work::Rollback(earlier) => format!("rollback {earlier}"),
                    Work::Invalid(arguments) => format!("run {arguments}"),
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
            Request::Import { source, label } => format!("import {source} {label}"),
            Request::ExportChurn => format!("export {CHURN} {folder}"),
            Request::Publish { table, name } => format!("publish {table} --as {name}"),
            Request::Drop(table) => format!("drop {table}"),
            Request::Export(table) => format!("export {table} {folder}"),
            Request::Table(table) => format!("table {table}"),
            Request::AddUser(user) => format!("user add {user}"),
            Request::Revoke(user) => format!("user revoke {user}"),
            Request::Iceberg(_)
            | Request::Travel { .. }
            | Request::Hinted(_)
            | Request::Library(_)
            | Request::Outdated { .. }
            | Request::AsUser { .. } => unreachable!("{request:?} is no command"),
            Request::Verify(table) => format!("verify {table}"),
            Request::Gc => "gc".into(),
        }
    }

    fn answer(&self, request: &Request, output: &Output, folder: &str) -> Answer {
        if !matches!(output.code, DONE | NOT_DONE) || output.stdout.is_empty() {
            return Answer::Nothing;
        }
        match request {
            Request::Submit { follow: true, .. }
            | Request::Wait(_)
            | Request::Status(_)
            | Request::Cancel(_)
            | Request::Close(_)
            | Request::Resume(_) => Answer::Runs(vec![output.json()]),
            Request::Runs => Answer::Runs(output.json()),
            Request::Job(_) => Answer::Job(output.json()),
            Request::Export(_) | Request::ExportChurn => {
                let version = output.json::<serde_json::Value>()["version"].as_u64();
                Answer::rows(version, &read_parquet(&self.cluster.path(folder)))
            }
            Request::Table(_) => {
                let table: TableDetail = output.json();
                let holders = table.written.iter().flat_map(|written| {
                    written.blocks.bundles().map(|bundle| (bundle.0, written.run.clone()))
                });
                let (version, rows) = (table.summary.pin.version.0, table.summary.rows);
                Answer::Holders { version, bundles: holders.collect(), rows }
            }
            _ => Answer::Nothing,
        }
    }
}
