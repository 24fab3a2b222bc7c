//! The task that owns a running slot: its pipes, its watchdog and its end.

use std::collections::VecDeque;
use std::future::pending;
use std::path::PathBuf;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rebundle_model::connection::KeysWanted;
use rebundle_model::slot_link::{FromSlot, SlotSetup, ToSlot};
use rebundle_model::worker_link::{Ending, Failure, Report};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde::Serialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, ChildStderr, ChildStdin, ChildStdout};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::codec::{FramedRead, LinesCodec};
use tokio_util::sync::CancellationToken;

use crate::exit::full_disk;
use crate::scratch::Scratch;
use crate::{Exit, ExitCause, watchdog};

/// A message may take this part of the slot's memory, and so grows with an inspection's allowance.
const MEMORY_PER_MESSAGE_BYTE: u64 = 4;
/// Within these bytes. A link carries no more than the upper one.
const MAX_MESSAGE_BYTES: (u64, u64) = (64 << 20, 1000 << 20);
/// Messages read ahead of the parent. Past this the slot waits.
const MESSAGES_AHEAD: usize = 64;
/// Requests for keys that are being answered, and that wait. Past this the slot waits.
const KEYS_AT_ONCE: usize = 16;
const STDERR_BYTES_KEPT: usize = 4096;
/// How long a dead slot's pipes may stay open, held by a descendant that left its group.
const LAST_WORDS: Duration = Duration::from_secs(2);

/// A running slot. Dropping it kills the process and its descendants.
pub struct Slot {
    control: SlotControl,
    heard: mpsc::Receiver<Result<FromSlot, Exit>>,
    pid: i32,
    folder: PathBuf,
}

/// Speaks to a slot without waiting for it.
#[derive(Clone)]
pub struct SlotControl {
    /// As long as the parent makes it: a worker hands a slot two tasks, a scheduler one question.
    commands: mpsc::UnboundedSender<ToSlot>,
    killed: CancellationToken,
}

impl SlotControl {
    /// A message to a dead slot is dropped; [`Slot::next`] tells of the death.
    pub fn send(&self, message: ToSlot) {
        let _ = self.commands.send(message);
    }

    pub fn kill(&self) {
        self.killed.cancel();
    }
}

impl Slot {
    pub(crate) fn supervise(
        child: Child,
        setup: SlotSetup,
        scratch: Scratch,
        scratch_limit: u64,
    ) -> Self {
        let (commands, to_send) = mpsc::unbounded_channel();
        let (tell, heard) = mpsc::channel(MESSAGES_AHEAD);
        let killed = CancellationToken::new();
        let control = SlotControl { commands, killed: killed.clone() };
        let (pid, folder) = (pid_of(&child), scratch.path().to_owned());
        tokio::spawn(async move {
            let exit = watch(child, setup, scratch_limit, to_send, &tell, killed).await;
            let _ = tokio::task::spawn_blocking(|| drop(scratch)).await;
            let _ = tell.send(Err(exit)).await;
        });
        Self { control, heard, pid, folder }
    }

    pub(crate) async fn lacks_disk(&self) -> bool {
        watchdog::others_filled_the_disk(self.pid, &self.folder).await
    }

    pub fn control(&self) -> &SlotControl {
        &self.control
    }

    /// The slot's next message or, after the last of them, how it ended. Safe to cancel.
    pub async fn next(&mut self) -> Result<FromSlot, Exit> {
        let stopped = || Err(Exit { cause: ExitCause::Stopped, stderr: String::new() });
        self.heard.recv().await.unwrap_or_else(stopped)
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.control.kill();
    }
}

async fn watch(
    mut child: Child,
    setup: SlotSetup,
    scratch_limit: u64,
    commands: mpsc::UnboundedReceiver<ToSlot>,
    tell: &mpsc::Sender<Result<FromSlot, Exit>>,
    killed: CancellationToken,
) -> Exit {
    let pid = pid_of(&child);
    let mut stdin = child.stdin.take().expect("piped");
    let stdout = child.stdout.take().expect("piped");
    let (want_keys, keys_wanted) = mpsc::channel(KEYS_AT_ONCE);
    let mut reader = tokio::spawn(read(stdout, tell.clone(), want_keys, pid, setup.clone()));
    let stderr = tokio::spawn(tail(child.stderr.take().expect("piped")));
    let mut output_ended = false;
    let garbled = async {
        let outcome = (&mut reader).await;
        output_ended = true;
        match outcome {
            Ok(Err(why)) => why,
            Ok(Ok(())) | Err(_) => pending().await,
        }
    };
    let cause = tokio::select! {
        status = child.wait() => status.map_or(ExitCause::Stopped, ExitCause::from),
        cause = watchdog::watch(pid, setup.memory, &setup.scratch, scratch_limit) => cause,
        () = killed.cancelled() => ExitCause::Stopped,
        why = garbled => ExitCause::Garbled(why),
        never = write(&mut stdin, &setup, commands, keys_wanted) => match never {},
    };
    kill_all(&child, pid);
    let _ = child.wait().await;
    // Results that it finished before it died are still good.
    if !output_ended && timeout(LAST_WORDS, &mut reader).await.is_err() {
        reader.abort();
    }
    let stderr = timeout(LAST_WORDS, stderr).await.ok().and_then(Result::ok).unwrap_or_default();
    Exit { cause, stderr }
}

fn pid_of(child: &Child) -> i32 {
    child.id().expect("not waited for yet").cast_signed()
}

fn kill_all(child: &Child, pid: i32) {
    // Once the child has been waited for, its number may be another process's.
    let family = if child.id().is_some() { watchdog::family(pid) } else { Vec::new() };
    // Each fails only if there is nobody left to kill.
    if let Some(group) = Pid::from_raw(pid) {
        let _ = kill_process_group(group, Signal::KILL);
    }
    for member in family.iter().filter_map(|member| Pid::from_raw(member.pid)) {
        let _ = kill_process(member, Signal::KILL);
    }
}

async fn write(
    stdin: &mut ChildStdin,
    setup: &SlotSetup,
    mut commands: mpsc::UnboundedReceiver<ToSlot>,
    mut keys_wanted: mpsc::Receiver<KeysWanted>,
) -> std::convert::Infallible {
    let store = rebundle_s3::for_borrower(&setup.store);
    write_line(stdin, &SlotSetup { store, ..setup.clone() }).await;
    let mut lending = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some(command) = commands.recv() => write_line(stdin, &command).await,
            Some(wanted) = keys_wanted.recv(), if lending.len() < KEYS_AT_ONCE => {
                // In a task of its own: other slots wait for the same keys, and this one's pipe may be full.
                let store = setup.store.clone();
                lending.push(tokio::spawn(async move { rebundle_s3::lend_keys(&store, wanted).await }));
            }
            Some(Ok(lent)) = lending.next() => write_line(stdin, &lent).await,
            else => pending().await,
        }
    }
}

async fn write_line(stdin: &mut ChildStdin, message: &impl Serialize) {
    let mut line = serde_json::to_vec(message).expect("messages have only string keys");
    line.push(b'\n');
    // A broken pipe means a dead child, and its exit status says more.
    let _ = stdin.write_all(&line).await;
}

async fn read(
    stdout: ChildStdout,
    tell: mpsc::Sender<Result<FromSlot, Exit>>,
    want_keys: mpsc::Sender<KeysWanted>,
    pid: i32,
    SlotSetup { scratch, memory, .. }: SlotSetup,
) -> Result<(), String> {
    let longest =
        (memory / MEMORY_PER_MESSAGE_BYTE).clamp(MAX_MESSAGE_BYTES.0, MAX_MESSAGE_BYTES.1);
    let mut lines = FramedRead::new(stdout, LinesCodec::new_with_max_length(longest as usize));
    while let Some(line) = lines.next().await {
        let line = line.map_err(|error| error.to_string())?;
        if let Ok(wanted) = serde_json::from_str(&line) {
            let _it_may_have_died = want_keys.send(wanted).await;
            continue;
        }
        match serde_json::from_str(&line) {
            Ok(mut message) => {
                if let FromSlot::Report(Report::Ended { ending, .. }) = &mut message {
                    excuse(ending, watchdog::others_filled_the_disk(pid, &scratch)).await;
                }
                drop(tell.send(Ok(message)).await);
            }
            // It died in mid-line.
            Err(error) if error.is_eof() => {}
            Err(error) => return Err(error.to_string()),
        }
    }
    Ok(())
}

/// A function is not to blame on a disk that others have filled. Each library has its own words for
/// a write that found no room, so the error cannot tell.
pub(crate) async fn excuse(
    ending: &mut Ending,
    others_filled_the_disk: impl Future<Output = bool>,
) {
    if let Ending::Failed(Failure { cause, .. }) = ending
        && others_filled_the_disk.await
    {
        let detail = Some(format!("The function failed there: {cause}"));
        *ending = Ending::Unfit(Failure { detail, ..full_disk() });
    }
}

async fn tail(mut stderr: ChildStderr) -> String {
    let mut kept = VecDeque::new();
    let mut chunk = vec![0; STDERR_BYTES_KEPT];
    while let Ok(read @ 1..) = stderr.read(&mut chunk).await {
        kept.extend(&chunk[..read]);
        kept.drain(..kept.len().saturating_sub(STDERR_BYTES_KEPT));
    }
    String::from_utf8_lossy(kept.make_contiguous()).trim().to_owned()
}
