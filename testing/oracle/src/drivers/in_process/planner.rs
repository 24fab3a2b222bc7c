//! Asks the product's own planner what a function's SQL shows, so that guards are told what they would be on a cluster.
//!
//! One slot on a thread serves all histories. It gets no files, and is asked once for each kind of function.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Lines, PipeReader, PipeWriter, Write, pipe};
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::{LazyLock, Mutex};
use std::{fs, thread};

use itertools::Itertools;
use rebundle_engine::{CHECKPOINT_INTERVAL, serve};
use rebundle_model::DEFAULT_BLOCK_COLUMN;
use rebundle_model::flow::Flow;
use rebundle_model::plan::{Function, Language};
use rebundle_model::slot_link::{Check, FromSlot, SAMPLE_TIME, SlotSetup, ToSlot};
use rebundle_model::table::{TablePin, WholeInput};
use serde_json::json;
use uuid::Uuid;

use super::bucket::DATA_BUCKET;
use super::parsed;

const STACK_BYTES: usize = 32 << 20;
const MEMORY_BYTES: u64 = 512 << 20;

static PLANNER: LazyLock<Mutex<Planner>> = LazyLock::new(|| Planner::start().into());

struct Planner {
    input: PipeWriter,
    output: Lines<BufReader<PipeReader>>,
    /// A slot must be given a store, though this one reads nothing.
    _store: TcpListener,
    scratch: PathBuf,
    /// By the SQL and its tables' columns.
    flows: HashMap<String, Flow>,
}

/// Of the SQL of a script's function.
pub fn flow(sql: &str, sources: &[TablePin], whole: &[TablePin]) -> Flow {
    // Neither the tables' names nor the number that is added change the plan.
    let (_, body) = sql.split_once(" as v from (").expect("it adds a number to its values");
    let mut sql = format!("select block_number, k, v + 1 as v from ({body}");
    let names = sources.iter().chain(whole).map(|it| &it.name).unique().collect_vec();
    for (at, name) in names.iter().enumerate() {
        sql = sql.replace(&format!("from {})", name.name()), &format!("from table{at})"));
    }
    let renamed = |pin: &TablePin| {
        let at = names.iter().position(|it| **it == pin.name).expect("it is among them");
        TablePin { name: parsed(format!("table{at}")), ..pin.clone() }
    };
    let columns = |pins: &[TablePin]| pins.iter().map(|it| it.columns.clone()).collect_vec();
    let key = format!("{sql} {:?} {:?}", columns(sources), columns(whole));
    let mut planner = PLANNER.lock().expect("no plan has failed");
    if !planner.flows.contains_key(&key) {
        let [sources, whole] = [sources, whole].map(|it| it.iter().map(renamed).collect());
        let flow = planner.check(&sql, sources, whole);
        planner.flows.insert(key.clone(), flow);
    }
    // A proof names its tables.
    let mut flow = serde_json::to_string(&planner.flows[&key]).expect("it is plain data");
    for (at, name) in names.iter().enumerate() {
        flow = flow.replace(&format!("\"table{at}\""), &format!("\"{name}\""));
    }
    serde_json::from_str(&flow).expect("only names have changed")
}

impl Planner {
    fn start() -> Self {
        let ((slot_input, mut input), (output, slot_output)) = (pipe().unwrap(), pipe().unwrap());
        let slot = move || serve(BufReader::new(slot_input), slot_output, CHECKPOINT_INTERVAL);
        thread::Builder::new().stack_size(STACK_BYTES).spawn(slot).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let store = json!({
            "endpoint": format!("http://{}", listener.local_addr().unwrap()),
            "region": "us-east-1",
            "bucket": DATA_BUCKET,
            "access_key": "unused",
            "secret_key": "unused",
        });
        let scratch = std::env::temp_dir().join(format!("rebundle-oracle-{}", Uuid::new_v4()));
        let setup = SlotSetup {
            store: serde_json::from_value(store).unwrap(),
            authority: None,
            cache: None,
            memory: MEMORY_BYTES,
            scratch: scratch.clone(),
            python: Default::default(),
        };
        writeln!(input, "{}", json!(setup)).unwrap();
        let (output, flows) = (BufReader::new(output).lines(), HashMap::new());
        Self { input, output, _store: listener, scratch, flows }
    }

    /// Nothing would remove the slot's folder at the exit, so it lasts only for a question.
    fn ask(&mut self, question: &ToSlot) -> FromSlot {
        fs::create_dir_all(&self.scratch).unwrap();
        writeln!(self.input, "{}", serde_json::to_string(question).unwrap()).unwrap();
        let answer = self.output.next().unwrap().unwrap();
        let _it_may_still_be_tidying = fs::remove_dir_all(&self.scratch);
        serde_json::from_str(&answer).unwrap()
    }

    fn check(&mut self, sql: &str, sources: Vec<TablePin>, whole: Vec<TablePin>) -> Flow {
        let check = Check {
            function: Function::new(Language::Sql, sql),
            sources,
            whole: whole.into_iter().map(|pin| WholeInput { pin, files: Vec::new() }).collect(),
            stages: Vec::new(),
            target: None,
            block_column: DEFAULT_BLOCK_COLUMN.into(),
            submitted_at: Default::default(),
            per_bundle: true,
            checks: Default::default(),
            samples: Vec::new(),
            earlier_lock: None,
            preview_rows: 0,
            sample_time: SAMPLE_TIME,
        };
        match self.ask(&ToSlot::Check(check.into())) {
            FromSlot::Checked(Ok(checked)) => checked.flow.expect("SQL has a plan"),
            other => panic!("{sql} is answered with {other:?}"),
        }
    }
}
