//! A function's process, frozen between two of its turns in a task, or if it is stateless, two tasks of its run.
//!
//! Other runs' processes take turns in its folder meanwhile. So it is parked only while it has nothing there,
//! and nothing open that they could reach by way of `/proc`.

use std::sync::Arc;

use crate::Session;
use crate::children::{Stage, anonymous_bytes};
use crate::fitness;
use crate::home::Home;

/// A process that gains more than this after its first task is leaking, and gives way to a new one.
const MOST_GAINED_BYTES: u64 = 32 << 20;

pub struct Parked {
    session: Session,
    home: Arc<Home>,
}

/// What a process holds. A function that leaks any of these must not fail for having served many bundles.
#[derive(Clone, Copy)]
pub struct Holdings {
    bytes: u64,
    threads: i64,
    files: usize,
}

impl Holdings {
    fn of(session: &Session) -> Option<Self> {
        let process = session.child.process();
        let (threads, files) = (process.stat().ok()?.num_threads, process.fd_count().ok()?);
        Some(Self { bytes: anonymous_bytes(process), threads, files })
    }

    fn exceed(self, first: Self) -> bool {
        self.bytes > first.bytes + MOST_GAINED_BYTES
            || self.threads > first.threads
            || self.files > first.files
    }
}

impl Session {
    /// Ends the process instead, unless it is fit to wait. It may be evicted at any time.
    pub fn park(self) -> Option<Parked> {
        self.set_aside(Stage::Parked)
    }

    /// Likewise within a task, where it may hold what it likes.
    pub fn pause(self) -> Option<Parked> {
        self.set_aside(Stage::Paused)
    }

    fn set_aside(mut self, stage: Stage) -> Option<Parked> {
        let home = Arc::clone(self.home()?);
        let is_apart = || fitness::is_apart(self.child.id(), &self.given, home.path());
        if !(self.child.freeze() && is_apart().unwrap_or(false)) {
            return None;
        }
        let holdings = Holdings::of(&self)?;
        if stage == Stage::Parked && holdings.exceed(*self.first_holdings.get_or_insert(holdings)) {
            return None;
        }
        self.prints.close_to_others().ok()?;
        self.child.keep_as(stage);
        self.turn = None;
        Some(Parked { session: self, home })
    }
}

impl Parked {
    /// None if it has been evicted, or another process has the folder.
    pub fn wake(self) -> Option<Session> {
        let Self { mut session, home } = self;
        session.turn = Some(home.turn()?);
        session.prints.reopen().ok()?;
        session.child.put_to_work();
        session.resume().then_some(session)
    }
}
