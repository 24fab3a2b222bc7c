//! Plays `init` when the program is a container's first process.
//!
//! Linux gives that process no signal for which it has no handler, and makes it the parent of every
//! orphan. So the command runs in a child, where signals mean what they mean anywhere else.

use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};
use std::{env, io};

use futures::{StreamExt, stream};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, wait};
use tokio::signal::unix::{SignalKind, signal};

/// Runs this command line again, passes signals on to it, and exits as it does.
#[tokio::main(flavor = "current_thread")]
pub async fn run() -> io::Result<ExitCode> {
    let mut signals = stream::SelectAll::new();
    for kind in [Signal::TERM, Signal::INT, Signal::HUP, Signal::QUIT, Signal::CHILD] {
        let mut arrivals = signal(SignalKind::from_raw(kind.as_raw()))?;
        signals.push(stream::poll_fn(move |task| arrivals.poll_recv(task)).map(move |()| kind));
    }
    let mut args = env::args_os();
    let name = args.next().unwrap_or_default();
    let child = Pid::from_child(&Command::new(env::current_exe()?).arg0(name).args(args).spawn()?);
    loop {
        if let Some(kind) = signals.next().await.filter(|kind| *kind != Signal::CHILD) {
            kill_process(child, kind)?;
        }
        while let Some((ended, status)) = wait(WaitOptions::NOHANG)? {
            if ended == child {
                let code = status.exit_status().or(status.terminating_signal().map(|it| 128 + it));
                return Ok(code.map_or(ExitCode::FAILURE, |code| ExitCode::from(code as u8)));
            }
        }
    }
}
