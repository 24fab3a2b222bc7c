//! A Python process that shares no code with the product. It writes the source `logs`, makes up
//! functions of it and answers them with DuckDB, and reads tables with pyiceberg and Polars.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use rebundle_model::connection::Connection;
use rebundle_testkit::read_parquet;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::record::{Content, parts};
use crate::source::Source;

pub const LOGS: &str = "logs";

const PROGRAM: [(&str, &str); 5] = [
    ("echo.py", include_str!("../oracle/echo.py")),
    ("events.py", include_str!("../oracle/events.py")),
    ("logs.py", include_str!("../oracle/logs.py")),
    ("questions.py", include_str!("../oracle/questions.py")),
    ("serve.py", include_str!("../oracle/serve.py")),
];

/// A function of all of [`LOGS`], for a table of its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    pub into: String,
    /// `$RUN` stands for the run's ID.
    pub text: String,
    pub extension: String,
    /// What it must make of each bundle in which it has rows.
    pub answers: BTreeMap<u64, Content>,
}

pub struct Oracle {
    folder: PathBuf,
    process: Mutex<(Child, BufReader<ChildStdout>)>,
}

impl Oracle {
    pub fn start(python: &Path, folder: PathBuf, seed: u64, source: Source) -> Self {
        fs::create_dir_all(folder.join("rows")).unwrap();
        PROGRAM.iter().for_each(|(name, text)| fs::write(folder.join(name), text).unwrap());
        let mut child = Command::new(python)
            .arg(folder.join("serve.py"))
            .args([seed, source.bundles].map(|number| number.to_string()))
            .env("POLARS_ICEBERG_PLANNER", "pyiceberg")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .expect("the interpreter starts");
        let replies = BufReader::new(child.stdout.take().unwrap());
        Self { folder, process: Mutex::new((child, replies)) }
    }

    /// Writes the rows of [`LOGS`] in a new layout, each labelled with the folder's name.
    pub fn write_edition(&self, folder: &Path) {
        self.ask("edition", json!({ "folder": folder })).unwrap();
    }

    /// Row-wise SQL functions can share a scan.
    pub fn question(&self, into: String, row_wise: bool) -> Question {
        let (reply, rows) = self.ask("question", json!({ "row_wise": row_wise })).unwrap();
        let answers = parts(&rows).into_iter().map(|(bundle, parts)| (bundle, parts[0].content));
        let field = |name: &str| reply[name].as_str().unwrap().to_owned();
        let (text, extension) = (field("text"), field("extension"));
        Question { into, text, extension, answers: answers.collect() }
    }

    /// A whole table, as Polars or else pyiceberg reads it.
    pub fn read(
        &self,
        connection: &Connection,
        table: &str,
        polars: bool,
    ) -> Result<Vec<RecordBatch>, String> {
        let arguments = json!({ "connection": connection, "table": table, "polars": polars });
        Ok(self.ask("read", arguments)?.1)
    }

    /// The reply, and the rows that came with it.
    fn ask(&self, method: &str, mut arguments: Value) -> Result<(Value, Vec<RecordBatch>), String> {
        let (child, replies) = &mut *self.process.lock();
        let file = self.folder.join("rows/reply.parquet");
        let _only_some_replies_have_rows = fs::remove_file(&file);
        if method != "edition" {
            arguments["out"] = json!(file);
        }
        writeln!(child.stdin.as_mut().unwrap(), "{}", json!([method, arguments])).unwrap();
        let mut line = String::new();
        replies.read_line(&mut line).unwrap();
        let reply: Result<Value, String> = serde_json::from_str(&line).expect("the oracle answers");
        Ok((reply?, read_parquet(&self.folder.join("rows"))))
    }
}

impl Drop for Oracle {
    /// Waiting closes its input, at which it ends.
    fn drop(&mut self) {
        let _it_may_have_failed = self.process.get_mut().0.wait();
    }
}
