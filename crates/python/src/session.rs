//! A conversation with one function's process. It belongs to one task, and ends when dropped.
//!
//! After a [`Failure`], or a call that was left unfinished, drop it: its state is unknown.

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::sync::Arc;
use std::{fs, io};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use serde::Deserialize;
use tempfile::TempDir;

use crate::Failure;
use crate::children::{Child, Hold};
use crate::environment::Environment;
use crate::link::{Link, decode, invalid, kind};
use crate::prints::Prints;
use crate::shared::Shared;

const RUNNER: &str = "rebundle_runner.py";
const CONVERSIONS: &str = "rebundle_conversions.py";
const OUTPUT: &str = "rebundle_output.py";
/// The bytes that either side may be ahead of the other. The kernel may grant fewer.
const CREDIT_BYTES: usize = 1 << 20;
const LAST_WORDS_BYTES: usize = 2048;

/// Takes what a function prints.
pub type Print<'a> = &'a (dyn Fn(String) + Send + Sync);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    Transform,
    TransformBundle,
}

/// A function's `COLUMNS`.
#[derive(Debug, Deserialize)]
#[serde(untagged)]
pub enum Columns {
    Same(Vec<String>),
    BySource(BTreeMap<String, Vec<String>>),
}

/// What a function's file defines.
#[derive(Debug, Deserialize)]
pub struct Description {
    pub entry: Entry,
    pub columns: Option<Columns>,
    /// Its `BATCH_ROWS`.
    pub rows: Option<u64>,
    /// It says `STATEFUL = False`.
    pub is_stateless: bool,
    #[serde(skip)]
    pub schema: Option<SchemaRef>,
}

/// What happens next in a call.
pub enum Event {
    Output(RecordBatch),
    /// Answer with [`Session::give`], for the source with this number.
    Need(usize),
    /// It is getting on, although it has nothing to send yet.
    Pulse,
    Done,
}

pub struct Session {
    // Declared first, so that the process is gone before its folder is removed.
    child: Arc<Child>,
    link: Link,
    prints: Prints,
    environment: Arc<Environment>,
    _home: TempDir,
}

impl Session {
    pub(crate) fn start(environment: &Arc<Environment>, hold: &Hold) -> Result<Self, Failure> {
        let start = || {
            let home =
                tempfile::Builder::new().prefix("python-").tempdir_in(&environment.scratch)?;
            let script = home.path().join(RUNNER);
            fs::write(&script, include_str!("runner.py"))?;
            fs::write(home.path().join(CONVERSIONS), include_str!("rebundle_conversions.py"))?;
            fs::write(home.path().join(OUTPUT), include_str!("rebundle_output.py"))?;
            let (ours, theirs) = UnixStream::pair()?;
            for socket in [&ours, &theirs] {
                rustix::net::sockopt::set_socket_send_buffer_size(socket, CREDIT_BYTES)?;
            }
            let (printed, printing) = io::pipe()?;
            let mut command = environment.command(&script, home.path())?;
            let shared = Arc::new(Shared::new()?);
            shared.pass_to(&mut command)?;
            command.stdin(OwnedFd::from(theirs)).stdout(printing.try_clone()?).stderr(printing);
            io::Result::Ok(Self {
                child: environment.children.start(command, Arc::clone(&shared), hold)?,
                link: Link::new(ours, shared)?,
                prints: Prints::new(printed)?,
                environment: Arc::clone(environment),
                _home: home,
            })
        };
        start().map_err(|error| Failure::of_node(format!("cannot start Python: {error}")))
    }

    /// Runs the function's file, once. `sources` are `transform_bundle`'s keywords.
    pub async fn load(
        &mut self,
        text: &str,
        sources: &[String],
        print: Print<'_>,
    ) -> Result<Description, Failure> {
        // None of the function's code has run yet.
        self.receive(print).await.map_err(|failure| Failure { is_nodes: true, ..failure })?;
        let described = self.describe(text, sources, print).await;
        // Asked last, since the file's imports may have missed what was deleted meanwhile.
        if !self.environment.is_intact() {
            return Err(Failure::of_node("files of the function's packages have been deleted"));
        }
        described
    }

    async fn describe(
        &mut self,
        text: &str,
        sources: &[String],
        print: Print<'_>,
    ) -> Result<Description, Failure> {
        let request = serde_json::json!({ "text": text, "sources": sources }).to_string();
        self.exchange(print, async |link| link.send(kind::LOAD, request.as_bytes()).await).await?;
        let mut schema = None;
        loop {
            let described = match self.receive(print).await? {
                (kind::BATCH, empty) => decode(empty).map(|empty| schema = Some(empty.schema())),
                (kind::END, json) => match serde_json::from_slice(&json) {
                    Ok(description) => return Ok(Description { schema, ..description }),
                    Err(error) => Err(invalid(error)),
                },
                _ => Err(invalid("a frame is out of turn")),
            };
            described.map_err(|error| self.lost(&error))?;
        }
    }

    /// Starts `transform` on each batch, or answers [`Event::Need`]. None is the end of a source.
    pub async fn give(
        &mut self,
        batches: Vec<RecordBatch>,
        print: Print<'_>,
    ) -> Result<(), Failure> {
        self.exchange(print, async move |link| match batches.is_empty() {
            false => link.send_batches(&batches).await,
            true => link.send(kind::END, &[]).await,
        })
        .await
    }

    /// Starts `transform_bundle`, with readers of these columns.
    pub async fn open(&mut self, sources: &[SchemaRef], print: Print<'_>) -> Result<(), Failure> {
        self.exchange(print, async |link| link.send(kind::BUNDLE, &[]).await).await?;
        for schema in sources {
            self.give(vec![RecordBatch::new_empty(Arc::clone(schema))], print).await?;
        }
        Ok(())
    }

    pub async fn next(&mut self, print: Print<'_>) -> Result<Event, Failure> {
        let event = match self.receive(print).await? {
            (kind::BATCH, payload) => decode(payload).map(Event::Output),
            (kind::NEED, json) => serde_json::from_slice(&json).map(Event::Need).map_err(invalid),
            (kind::PULSE, _) => Ok(Event::Pulse),
            (kind::END, _) => Ok(Event::Done),
            _ => Err(invalid("a frame is out of turn")),
        };
        event.map_err(|error| self.lost(&error))
    }

    /// Freezes the process between calls.
    pub fn suspend(&mut self) {
        self.prints.take_tail();
        self.child.suspend();
    }

    /// False if the process is gone, as when its memory was needed.
    pub fn resume(&self) -> bool {
        self.child.resume()
    }

    async fn receive(&mut self, print: Print<'_>) -> Result<(u8, Vec<u8>), Failure> {
        let frame = self.exchange(print, async |link| link.receive().await).await;
        self.prints.flush(print);
        match frame? {
            (kind::FAILED, json) => {
                let failure: Failure =
                    serde_json::from_slice(&json).map_err(|error| self.lost(&invalid(error)))?;
                let how = failure.missing_module.as_ref().map(|m| self.environment.how_to_get(m));
                Err(Failure { hint: how.or(failure.hint), ..failure })
            }
            frame => Ok(frame),
        }
    }

    /// Reads prints meanwhile, or the process could be stuck in one while the slot waits for it.
    async fn exchange<T>(
        &mut self,
        print: Print<'_>,
        work: impl AsyncFnOnce(&mut Link) -> io::Result<T>,
    ) -> Result<T, Failure> {
        let outcome = tokio::select! {
            biased;
            outcome = work(&mut self.link) => outcome,
            endless = self.prints.follow(print) => return Err(endless),
        };
        outcome.map_err(|error| {
            self.prints.flush(print);
            self.lost(&error)
        })
    }

    /// Ends the process, and says why the link to it failed.
    fn lost(&mut self, error: &io::Error) -> Failure {
        let status = self.child.end();
        if self.child.was_evicted() {
            return Failure::new("the function used most of a slot's memory");
        }
        let what = match status.map(|status| (status.code(), status.signal())) {
            _ if error.kind() == io::ErrorKind::InvalidData => {
                format!("sent what cannot be read: {error}")
            }
            Ok((Some(code), _)) => format!("exited with code {code}"),
            Ok((_, Some(signal))) => rebundle_model::slot_link::describe_signal(signal),
            Ok((None, None)) | Err(_) => format!("was lost: {error}"),
        };
        // A crash prints the stack of every thread.
        let tail = self.prints.take_tail();
        let theirs = |line: &&str| {
            !line.contains(RUNNER)
                && !line.contains(OUTPUT)
                && !line.starts_with("Extension modules")
        };
        let last_words = tail.lines().filter(theirs).collect::<Vec<_>>().join("\n");
        let first =
            last_words.ceil_char_boundary(last_words.len().saturating_sub(LAST_WORDS_BYTES));
        let detail = Some(last_words[first..].trim().to_owned()).filter(|words| !words.is_empty());
        Failure { detail, crashed: true, ..Failure::new(format!("the function's process {what}")) }
    }
}
