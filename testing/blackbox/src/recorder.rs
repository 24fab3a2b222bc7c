//! Sends each request through the command line, and writes down what came of it and when.

use std::fs;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{ScopedJoinHandle, sleep};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rebundle_client::http_client;
use rebundle_model::RunId;
use rebundle_model::api::tables::TableDetail;
use rebundle_testkit::{DEADLINE, Deployment, Node, Output, Signal};
use reqwest::Method;
use serde_json::Value;

use crate::commands::{answer, command_line};
use crate::iceberg;
use crate::oracle::Oracle;
use crate::record::{
    Answer, Call, DONE, Fault, INVALID, NOT_DONE, OVERLOADED, Request, Time, UNKNOWN, parts,
};
use crate::users::Pass;

/// Longer than any pause, so that a node that wakes up deposed has the chance to answer.
pub const HTTP_TIMEOUT: Duration = Duration::from_secs(20);

/// Stands for an HTTP status that no request of the test may get.
const UNEXPECTED: i32 = -1;

/// The end of stderr, if the command failed.
pub fn complaint(output: &Output) -> String {
    let said = output.stderr.find("error:").map_or(&*output.stderr, |at| &output.stderr[at..]);
    if output.code == DONE { String::new() } else { said.to_owned() }
}

pub struct Recorder<'a> {
    pub cluster: &'a Deployment,
    pub calls: Mutex<Vec<Call>>,
    pub forgotten: Mutex<Vec<Call>>,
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
            forgotten: Mutex::default(),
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

    /// Another table or analyst of this name: see [`crate::record::name_of`].
    pub fn fresh_bearer(&self, name: &str) -> String {
        self.fresh_name(&format!("{name}#"))
    }

    /// Sets aside the calls that `work` makes. No other client may be at work.
    pub fn forget(&self, work: impl FnOnce()) {
        let kept = self.calls.lock().len();
        work();
        self.forgotten.lock().extend(self.calls.lock().drain(kept..));
    }

    /// Sleeps, and says whether to go on afterwards. Winding down cuts it short.
    pub fn pause(&self, millis: u64) -> bool {
        let until = Instant::now() + Duration::from_millis(millis);
        while Instant::now() < until && !self.winding_down.load(Relaxed) {
            sleep(Duration::from_millis(20));
        }
        !self.winding_down.load(Relaxed)
    }

    /// Ends the faults, and waits for the clients.
    pub fn wind_down(&self, threads: &[ScopedJoinHandle<'_, ()>]) {
        self.winding_down.store(true, Relaxed);
        self.wait_for(threads);
    }

    /// Past the deadline, their commands are killed.
    pub fn wait_for(&self, threads: &[ScopedJoinHandle<'_, ()>]) {
        let began = Instant::now();
        while !threads.iter().all(|thread| thread.is_finished()) {
            sleep(Duration::from_millis(100));
            self.giving_up.store(began.elapsed() > DEADLINE, Relaxed);
        }
    }

    /// The incident, if commands had to be killed for that. Later ones are left alone.
    pub fn hang(&self) -> Option<String> {
        let hung = self.giving_up.swap(false, Relaxed);
        hung.then(|| "a command still hung long after everything had healed".into())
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
        let request = Request::Outdated { run: run.clone(), verb: verb.into(), revision };
        let path = format!("runs/{run}/{verb}?revision={revision}");
        self.send_http(request, scheduler, (Method::POST, &path), None);
    }

    /// One try, as the operator. Gives the exit code that a command would have, and the body.
    pub fn send_http(
        &self,
        request: Request,
        scheduler: &Node,
        (method, path): (Method, &str),
        body: Option<&Value>,
    ) -> (i32, String) {
        let url = scheduler.url();
        let http = (http_client(&url, None).unwrap())
            .request(method, format!("{url}/api/v1/{path}"))
            .bearer_auth(self.cluster.client().connection().token.expose())
            .header("idempotency-key", rebundle_testkit::new_key())
            .timeout(HTTP_TIMEOUT);
        let http = if let Some(body) = body { http.json(body) } else { http };
        let exchange = async {
            let response = http.send().await?;
            reqwest::Result::Ok((response.status().as_u16(), response.text().await?))
        };
        let begin = self.now();
        let (code, body) = match self.cluster.block_on(exchange) {
            Ok((200, body)) => (DONE, body),
            Ok((409, body)) => (INVALID, body),
            Ok((429, body)) => (OVERLOADED, body),
            Ok((503, body)) => (UNKNOWN, body),
            Ok((_, body)) => (UNEXPECTED, body),
            Err(error) => (UNKNOWN, error.to_string()),
        };
        let (said, answer) = match (&request, code) {
            (Request::Reserve(_), DONE) => (String::new(), Answer::Nothing),
            (_, DONE) => (String::new(), Answer::Runs(vec![serde_json::from_str(&body).unwrap()])),
            _ => (body.clone(), Answer::Nothing),
        };
        self.calls.lock().push(Call { begin, end: self.now(), request, code, said, answer });
        (code, body)
    }

    pub fn send_as(&self, pass: &Pass, node: &Node, (method, path): (&str, &str)) {
        let Pass { user, in_session, secret } = pass.clone();
        let scheme = if in_session { "Session" } else { "Bearer" };
        let url = node.url();
        let http = (http_client(&url, None).unwrap())
            .request(method.parse().unwrap(), format!("{url}/api/v1/{path}"))
            .header("authorization", format!("{scheme} {secret}"))
            .header("idempotency-key", rebundle_testkit::new_key())
            .timeout(HTTP_TIMEOUT);
        let request =
            Request::AsUser { user, in_session, method: method.into(), path: path.into() };
        self.note(request, || match self.cluster.block_on(async { http.send().await }) {
            Ok(reply) if reply.status() == 503 => ((UNKNOWN, "503".into()), Answer::Nothing),
            Ok(reply) => ((DONE, String::new()), Answer::HttpStatus(reply.status().as_u16())),
            Err(error) => ((UNKNOWN, error.to_string()), Answer::Nothing),
        });
    }

    /// Writes down what was done to the store behind the cluster's back.
    pub fn confess(&self, request: Request) {
        self.note(request, || ((DONE, String::new()), Answer::Nothing));
    }

    /// Writes down a call that is no command, with the exit code and message that one would give.
    fn note(&self, request: Request, call: impl FnOnce() -> ((i32, String), Answer)) {
        let begin = self.now();
        let ((code, said), answer) = call();
        self.calls.lock().push(Call { begin, end: self.now(), request, code, said, answer });
    }

    pub fn send(&self, request: Request) -> Call {
        self.send_for(request, Duration::MAX)
    }

    /// Presses Ctrl-C once `patience` has passed.
    pub fn send_for(&self, request: Request, patience: Duration) -> Call {
        let folder = self.fresh_name("read-");
        let line = command_line(self.cluster, &request, &folder);
        let begin = self.now();
        let output = self.run_for(&line, patience);
        let end = self.now();
        let answer = answer(&request, &output, &self.cluster.path(&folder));
        let _only_reads_make_it = fs::remove_dir_all(self.cluster.path(folder));
        let said = complaint(&output);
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
        self.run_for(line, Duration::MAX)
    }

    fn run_for(&self, line: &str, mut patience: Duration) -> Output {
        let began = Instant::now();
        let mut command = self.cluster.spawn(&format!("{line} --json"));
        while !command.has_ended() {
            if self.giving_up.load(Relaxed) {
                command.signal(Signal::KILL);
            } else if began.elapsed() > patience {
                command.signal(Signal::INT);
                patience = Duration::MAX;
            }
            sleep(Duration::from_millis(5));
        }
        command.finish()
    }
}
