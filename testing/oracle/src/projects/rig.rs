//! The real cluster that a history is played on, and its faults.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fmt::Write;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use rebundle_testkit::{Condition, Deployment, Layout, Output, Shell};
use reqwest::Method;
use serde_json::Value;

use super::model::{MODELS, Model, Name, Rows, SOURCE, Tables};

/// What an unknown outcome is followed by, at most.
const MAX_REPEATS: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    None,
    /// The node of this name, once the command says that it has been accepted.
    Kill(&'static str),
    /// Every other request that starts like this is sent again, and its first copy arrives with the next fault.
    Late(&'static str),
}

pub const FAULTS: [Fault; 6] = [
    Fault::Kill("scheduler-1"),
    Fault::Kill("catalog-1"),
    Fault::Late("POST /link/v1/stages/place"),
    Fault::Late("POST /link/v1/stages/switch"),
    Fault::Late("POST /link/v1/placings"),
    Fault::Late("POST /link/v1/seats"),
];

pub struct Rig {
    pub cluster: Deployment,
    pub log: RefCell<String>,
}

impl Rig {
    pub fn start(binary: &Path) -> Self {
        let layout = Layout { schedulers: 1, catalogs: 1, workers: 1, ..Layout::default() };
        let cluster = Deployment::start(Shell::with_binary(binary), layout, |_| {});
        Self { cluster, log: RefCell::default() }
    }

    pub fn note(&self, line: impl std::fmt::Display) {
        writeln!(self.log.borrow_mut(), "{line}").unwrap();
    }

    pub fn write(&self, file: &str, model: &Model) {
        std::fs::create_dir_all(self.cluster.path(file).parent().unwrap()).unwrap();
        self.cluster.write(file, model.sql());
        self.note(format_args!("# {file}: {}", model.sql()));
    }

    pub fn run(&self, line: &str) -> Output {
        self.run_with(line, Fault::None)
    }

    /// Repeats it until its outcome is known.
    pub fn run_with(&self, line: &str, fault: Fault) -> Output {
        if let Fault::Late(start) = fault {
            let links = self.cluster.links.iter().filter(|it| it.from.starts_with("scheduler"));
            links.for_each(|it| it.proxy.strike_next(Condition::Strands(start, 2)));
        }
        let mut running = self.cluster.spawn(line);
        if let Fault::Kill(name) = fault {
            rebundle_testkit::eventually("it is accepted or refused", || {
                (!running.stderr().is_empty() || running.has_ended()).then_some(()).ok_or(())
            });
            self.cluster.node(name).kill();
            self.cluster.node(name).start();
        }
        let mut output = running.finish();
        for _ in 0..MAX_REPEATS {
            let fault = if fault == Fault::None { String::new() } else { format!(", {fault:?}") };
            self.note(format_args!("rebundle {line}  # exits {}{fault}", output.code));
            if output.code < 3 {
                break;
            }
            output = self.cluster.run(line);
        }
        if matches!(fault, Fault::Kill(_)) {
            self.cluster.until_whole();
        }
        output
    }

    /// One request of the operator. The error is a refusal.
    pub fn ask(&self, method: Method, path: &str, body: &Value) -> Result<String, String> {
        self.note(format_args!("# {method} {path} {body}"));
        let connection = self.cluster.client().connection();
        let url = format!("{}/api/v1/{path}", connection.schedulers[0]);
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let request = client.request(method, url).json(body);
        let request = request.header("Idempotency-Key", path.replace(['/', '?', '='], "-"));
        self.cluster.block_on(async {
            let answer = request.bearer_auth(connection.token.expose()).send().await.unwrap();
            let (status, text) = (answer.status(), answer.text().await.unwrap());
            assert!(!status.is_server_error(), "{status}: {text}");
            if status.is_success() { Ok(text) } else { Err(text) }
        })
    }

    /// Gives how many requests have been held back in all.
    pub fn deliver_late_requests(&self) -> u64 {
        self.note("# late requests arrive");
        self.cluster.spoil(Condition::Healthy, |_| true);
        self.cluster.links.iter().map(|it| it.proxy.spoiled()).sum()
    }

    pub fn production(&self) -> Tables {
        let listed: Vec<Value> = self.cluster.json("tables");
        let is_there = |name: &Name| listed.iter().any(|it| it["name"] == **name);
        let names = [SOURCE].into_iter().chain(MODELS).filter(is_there).collect();
        self.read(&names, str::to_owned).unwrap_or_else(|output| panic!("{output}"))
    }

    /// In one query.
    pub fn read(
        &self,
        names: &BTreeSet<Name>,
        named: impl Fn(Name) -> String,
    ) -> Result<Tables, Output> {
        read(&self.cluster, names, named)
    }

    /// Gives all that a reader of these tables has seen meanwhile, and just after.
    pub fn watching<T>(
        &self,
        names: &BTreeSet<Name>,
        during: impl FnOnce() -> T,
    ) -> (T, Vec<Tables>) {
        struct Over<'a>(&'a AtomicBool);
        impl Drop for Over<'_> {
            fn drop(&mut self) {
                self.0.store(true, Relaxed);
            }
        }
        let (shell, is_over): (&Shell, _) = (&self.cluster, &AtomicBool::new(false));
        std::thread::scope(|scope| {
            let reader = scope.spawn(|| {
                let polls = std::iter::repeat_with(|| read(shell, names, str::to_owned));
                polls.take_while_inclusive(|_| !is_over.load(Relaxed)).flatten().dedup().collect()
            });
            let over = Over(is_over);
            let outcome = during();
            drop(over);
            (outcome, reader.join().unwrap())
        })
    }
}

fn read(
    shell: &Shell,
    names: &BTreeSet<Name>,
    named: impl Fn(Name) -> String,
) -> Result<Tables, Output> {
    let mut tables = Tables::from_iter(names.iter().map(|it| (*it, Rows::new())));
    if names.is_empty() {
        return Ok(tables);
    }
    let mut each =
        names.iter().map(|it| format!("select '{it}' as t, block_number, n from {}", named(it)));
    let output = shell.run(&format!("query --csv \"{}\"", each.join(" union all ")));
    if output.code != 0 {
        return Err(output);
    }
    for line in output.stdout.lines().skip(1) {
        let (name, block, n) = line.split(',').collect_tuple().unwrap();
        let twice =
            tables.get_mut(name).unwrap().insert(block.parse().unwrap(), n.parse().unwrap());
        assert_eq!(twice, None, "`{name}` has block {block} twice");
    }
    Ok(tables)
}
