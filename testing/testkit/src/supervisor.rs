//! Keeps one node running, as systemd would, unless a test wants it down.

use std::fs::{self, File};
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::Mutex;
use rebundle_node::Halt;
use rustix::process::Signal;

use crate::{eventually, processes};

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// A process that is started again whenever it ends, unless it halts or is killed from here.
pub struct Supervised {
    state: Arc<Mutex<State>>,
    log: PathBuf,
    /// A child dies with the thread that started it, so one thread starts them all.
    keeper: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct State {
    wanted: bool,
    retired: bool,
    child: Option<Child>,
    paused: Vec<u32>,
    exits: Vec<i32>,
}

impl Supervised {
    /// The process is down until [`Self::start`].
    pub(crate) fn new(mut command: Command, log: PathBuf) -> Self {
        let file = File::options().create(true).append(true).open(&log).unwrap();
        command.stdout(file.try_clone().unwrap()).stderr(file);
        let state = Arc::new(Mutex::new(State::default()));
        let shared = state.clone();
        let keeper = thread::spawn(move || {
            while shared.lock().keep(&mut command) {
                thread::park_timeout(LOOK_EVERY);
            }
        });
        Self { state, log, keeper: Some(keeper) }
    }

    pub fn start(&self) {
        self.state.lock().wanted = true;
        self.keeper.iter().for_each(|keeper| keeper.thread().unpark());
    }

    /// `kill -9`. It stays down until [`Self::start`], and its children are left to notice.
    pub fn kill(&self) {
        self.wake();
        let mut state = self.state.lock();
        state.wanted = false;
        if let Some(mut child) = state.child.take() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    pub fn pid(&self) -> Option<u32> {
        self.state.lock().child.as_ref().map(Child::id)
    }

    pub fn signal(&self, signal: Signal) {
        self.state.lock().child.iter().for_each(|child| processes::signal(child.id(), signal));
    }

    /// Freezes the process and its children, as if their machine had stalled.
    pub fn pause(&self) {
        let mut state = self.state.lock();
        let family = state.child.as_ref().map(|child| processes::family(child.id()));
        for pid in family.into_iter().flatten() {
            processes::signal(pid, Signal::STOP);
            state.paused.push(pid);
        }
    }

    pub fn wake(&self) {
        let paused = std::mem::take(&mut self.state.lock().paused);
        paused.into_iter().rev().for_each(|pid| processes::signal(pid, Signal::CONT));
    }

    /// The code of each exit that it made by itself: 128 plus the number for a signal.
    pub fn exits(&self) -> Vec<i32> {
        self.state.lock().exits.clone()
    }

    /// Over all its lives.
    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log).unwrap()).into_owned()
    }

    /// Waits for it to halt, which it must do with this message.
    #[track_caller]
    pub fn halts_saying(&self, message: &str) {
        eventually("the node halts", || match self.exits().last() {
            Some(&code) if code == i32::from(Halt::EXIT_CODE) => Ok(()),
            _ => Err(self.log()),
        });
        let log = self.log();
        assert!(log.contains(message) && log.contains("hint:"), "no {message:?} in:\n{log}");
    }
}

impl State {
    /// False once there is nothing more to keep.
    fn keep(&mut self, command: &mut Command) -> bool {
        if let Some(status) = self.child.as_mut().and_then(|child| child.try_wait().unwrap()) {
            let code = status.code().or(status.signal().map(|signal| 128 + signal)).unwrap();
            self.child = None;
            self.exits.push(code);
            self.wanted &= code != i32::from(Halt::EXIT_CODE);
        } else if self.wanted && self.child.is_none() {
            self.child = Some(command.spawn().expect("the binary starts"));
        }
        !self.retired
    }
}

impl Drop for Supervised {
    fn drop(&mut self) {
        self.kill();
        self.state.lock().retired = true;
        if let Some(keeper) = self.keeper.take() {
            keeper.thread().unpark();
            let _ = keeper.join();
        }
    }
}
