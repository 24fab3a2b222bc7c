//! The slot's process: five threads, of which one computes.
//!
//! One thread reads requests and answers at once those that need no work, one sends progress, one
//! talks to the store, one watches the memory, and the main one runs functions. So a busy function
//! delays neither a split nor a transfer.

mod control;
mod freed;
mod inspecting;
mod keys;
mod outbox;
mod queue;

use std::io::{self, BufRead, BufReader, Write};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Context;
use rebundle_columnar::Io;
use rebundle_model::slot_link::SlotSetup;
use tokio::sync::mpsc;

use self::control::Board;
pub(crate) use self::freed::has_room;
pub(crate) use self::outbox::Outbox;

/// How much work a lost slot costs at most. A bundle that takes less stays one file.
pub const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(7);

/// Operators and expressions recurse over a plan, and analysts generate deep ones.
pub(crate) const STACK_BYTES: usize = 64 << 20;

/// Serves the parent on standard input and output, until it drains the slot or goes away.
///
/// Call it on the process's first thread. Only for that one does mimalloc always search its arenas
/// in the same order. Any other moves to fresh pages when an arena is added, and raises the peak.
pub fn run() -> anyhow::Result<()> {
    let input = BufReader::new(io::stdin());
    stacker::grow(STACK_BYTES, || {
        serve_guarded(input, io::stdout(), CHECKPOINT_INTERVAL, freed::guard)
    })
}

/// For a slot that shares its process, whose size therefore says nothing of its own.
///
/// Blocks the calling thread, which must not be inside a Tokio runtime.
pub fn serve(
    input: impl BufRead + Send + 'static,
    output: impl Write + Send + 'static,
    checkpoint_interval: Duration,
) -> anyhow::Result<()> {
    serve_guarded(input, output, checkpoint_interval, |_, _| Ok(()))
}

/// Before any task, `guard` gets the slot's limit, and the pool that it can tell when memory is short.
pub fn serve_guarded(
    mut input: impl BufRead + Send + 'static,
    output: impl Write + Send + 'static,
    checkpoint_interval: Duration,
    guard: fn(u64, Io) -> io::Result<()>,
) -> anyhow::Result<()> {
    let mut line = String::new();
    input.read_line(&mut line)?;
    let setup: SlotSetup = serde_json::from_str(&line).context("cannot read the slot's setup")?;
    setup.authority.as_deref().map(rebundle_s3::trust).transpose()?;
    // Not its parents, which would bring back a cluster's folder that has just been moved.
    std::fs::create_dir(&setup.scratch)
        .or_else(|error| if setup.scratch.is_dir() { Ok(()) } else { Err(error) })
        .with_context(|| format!("cannot create {}", setup.scratch.display()))?;
    rebundle_sources::lookups::SCRATCH.get_or_init(|| setup.scratch.clone());

    let outbox = Outbox::new(output);
    let board = Arc::new(Board::new(outbox.clone()));
    let parent = Arc::new(keys::Parent::new(outbox.clone()));
    rebundle_s3::borrow_keys(parent.clone());
    // The parent bounds this queue: it sends only the few tasks that it has leased.
    let (sender, requests) = mpsc::unbounded_channel();
    let listener = Arc::clone(&board);
    thread::Builder::new()
        .name("control".into())
        .spawn(move || listener.listen(input, &sender, &parent))?;
    let (ticker, freed) = (Arc::downgrade(&board), freed::FreedPages::new(setup.memory));
    thread::Builder::new().name("progress".into()).spawn(move || Board::tick(&ticker, freed))?;

    let runtime = tokio::runtime::Builder::new_current_thread()
        .thread_stack_size(STACK_BYTES)
        .enable_all()
        .build()?;
    // It also prunes row groups, by the function's expressions.
    let transfers = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("io")
        .thread_stack_size(STACK_BYTES)
        .enable_all()
        .build()?;
    let io = Io::on(transfers.handle().clone())
        .asking(has_room)
        .with_cache(setup.cache.clone().map(rebundle_cache::Cache::new));
    guard(setup.memory, io.clone())?;
    let result = runtime.block_on(queue::work(setup, requests, outbox, checkpoint_interval, io));
    runtime.shutdown_background();
    transfers.shutdown_background();
    result
}
