//! A conversation with one process, which ends when this is dropped. One that is given rows belongs
//! to one task, or to one run if it is [parked](crate::parked).
//!
//! After a [`Failure`], or a call that was left unfinished, drop it: its state is unknown.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::sync::Arc;
use std::{fs, io};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Failure;
use crate::children::{Child, Hold};
use crate::environment::Environment;
use crate::fitness::{Given, name_of};
use crate::home::{Home, Turn};
use crate::link::{Link, decode, invalid, kind};
use crate::parked::Holdings;
use crate::prints::Prints;
use crate::sandbox::Gate;
use crate::shared::Shared;

const RUNNER: &str = "rebundle_runner.py";
const OUTPUT: &str = "rebundle_output.py";
const SCRIPTS: [(&str, &str); 9] = [
    (RUNNER, include_str!("runner.py")),
    (OUTPUT, include_str!("rebundle_output.py")),
    ("rebundle_bytes.py", include_str!("rebundle_bytes.py")),
    ("rebundle_conversions.py", include_str!("rebundle_conversions.py")),
    ("rebundle_decimals.py", include_str!("rebundle_decimals.py")),
    ("rebundle_integers.py", include_str!("rebundle_integers.py")),
    ("rebundle_template.py", include_str!("rebundle_template.py")),
    ("rebundle_wide_column.py", include_str!("rebundle_wide_column.py")),
    ("rebundle_wrapping.py", include_str!("rebundle_wrapping.py")),
];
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
#[derive(Clone, Debug, Deserialize)]
#[serde(untagged)]
pub enum Columns {
    Same(Vec<String>),
    BySource(BTreeMap<String, Vec<String>>),
}

/// What a function's file is loaded for.
pub struct Terms {
    /// Those of `transform_bundle`, unless the file has a `SOURCE`.
    pub keywords: Vec<String>,
    /// Otherwise `SOURCE` is a name like any other, as it was to runs from before it.
    pub may_query: bool,
}

/// What a function's file defines.
#[derive(Clone, Debug, Deserialize)]
pub struct Description {
    pub entry: Entry,
    pub columns: Option<Columns>,
    /// Its `SOURCE`, if that is a query.
    pub query: Option<String>,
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
    pub(crate) child: Arc<Child>,
    link: Link,
    pub(crate) prints: Prints,
    pub(crate) given: Given,
    environment: Arc<Environment>,
    /// None in a template, and while it is parked.
    pub(crate) turn: Option<Turn>,
    /// When it was first parked.
    pub(crate) first_holdings: Option<Holdings>,
}

/// A process's ends of its link and of the pipe for its prints.
struct Ends {
    link: UnixStream,
    prints: io::PipeWriter,
}

fn connect() -> io::Result<(Link, Prints, Given, Ends)> {
    let (ours, link) = UnixStream::pair()?;
    for socket in [&ours, &link] {
        rustix::net::sockopt::set_socket_send_buffer_size(socket, CREDIT_BYTES)?;
    }
    let (printed, prints) = io::pipe()?;
    let given = [name_of(&link)?, name_of(&prints)?].into();
    Ok((Link::new(ours)?, Prints::new(printed)?, given, Ends { link, prints }))
}

fn cannot_start(error: io::Error) -> Failure {
    Failure::of_node(format!("cannot start Python: {error}"))
}

impl Session {
    /// A new interpreter, in a sandbox of its own. It answers before it runs its start-up hooks.
    pub(crate) fn start(environment: &Arc<Environment>, hold: &Hold) -> Result<Self, Failure> {
        let start = || {
            let home =
                tempfile::Builder::new().prefix("python-").tempdir_in(&environment.scratch)?;
            for (name, text) in SCRIPTS {
                fs::write(home.path().join(name), text)?;
            }
            let (link, prints, given, ends) = connect()?;
            let (gate, its_gate) =
                environment.can_fork().then(UnixStream::pair).transpose()?.unzip();
            let mut command =
                environment.command(&home.path().join(RUNNER), home.path(), its_gate)?;
            command
                .stdin(OwnedFd::from(ends.link))
                .stdout(ends.prints.try_clone()?)
                .stderr(ends.prints);
            let child = environment.children.start(command, hold)?;
            let gate = gate.map(|it| Gate::open(it.as_fd(), home.path())).transpose()?;
            let (environment, turn) = (Arc::clone(environment), Some(Home::first_turn(home, gate)));
            Ok(Self { child, link, prints, given, environment, turn, first_holdings: None })
        };
        start().map_err(cannot_start)
    }

    /// Connects a fork of this process, which must be frozen. Await its [`Self::first_answer`].
    pub(crate) fn introduce(&self, child: Arc<Child>, turn: Turn) -> Result<Self, Failure> {
        let (link, prints, given, ends) = connect().map_err(cannot_start)?;
        self.link.send_files(&[ends.link.as_fd(), ends.prints.as_fd()]).map_err(cannot_start)?;
        let environment = Arc::clone(&self.environment);
        Ok(Self { child, link, prints, given, environment, turn: Some(turn), first_holdings: None })
    }

    /// A fork that dies before it has taken its link does not close that, so its end is watched too.
    pub(crate) async fn first_answer(&mut self, print: Print<'_>) -> Result<(), Failure> {
        let child = Arc::clone(&self.child);
        tokio::select! {
            biased;
            answer = self.answer(print) => return answer,
            ended = child.ended() => ended.map_err(cannot_start)?,
        }
        Err(self.lost(&io::ErrorKind::UnexpectedEof.into()))
    }

    pub(crate) fn home(&self) -> Option<&Arc<Home>> {
        self.turn.as_ref().map(Turn::home)
    }

    /// Grows whenever the process asks the kernel for random bytes, or for native code.
    pub(crate) fn draws(&self) -> Option<u64> {
        Some(self.home()?.gate.as_ref()?.draws())
    }

    pub(crate) async fn ask<T: DeserializeOwned>(
        &mut self,
        kind: u8,
        request: &impl Serialize,
        print: Print<'_>,
    ) -> Result<T, Failure> {
        let request = serde_json::to_vec(request).expect("a request is only text");
        self.exchange(print, async |link| link.send(kind, &request).await).await?;
        self.answer(print).await
    }

    pub(crate) async fn answer<T: DeserializeOwned>(
        &mut self,
        print: Print<'_>,
    ) -> Result<T, Failure> {
        let answer = match self.receive(print).await? {
            (kind::END, json) => serde_json::from_slice(&json).map_err(invalid),
            _ => Err(invalid("a frame is out of turn")),
        };
        answer.map_err(|error| self.lost(&error))
    }

    /// Makes it ready for rows. No template ever gets this memory.
    pub(crate) async fn share_memory(&mut self, print: Print<'_>) -> Result<(), Failure> {
        let shared = Arc::new(Shared::new().map_err(cannot_start)?);
        self.ask::<()>(kind::MEMORY, &(), print).await?;
        self.given.insert(name_of(&shared.file()).map_err(cannot_start)?);
        self.child.shares(Arc::clone(&shared));
        self.link.share(shared).map_err(|error| self.lost(&error))?;
        self.answer(print).await
    }

    /// Runs the function's file, once.
    pub(crate) async fn load(
        &mut self,
        text: &str,
        terms: &Terms,
        print: Print<'_>,
    ) -> Result<Description, Failure> {
        let request = serde_json::json!({ "text": text, "sources": terms.keywords, "may_query": terms.may_query }).to_string();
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

impl Drop for Session {
    /// The process must be gone before its turn ends, whoever else still looks at it.
    fn drop(&mut self) {
        let _ = self.child.end();
    }
}
