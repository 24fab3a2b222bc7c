//! What a function's process prints, from Python or from C. All of it is read, a bounded part is
//! passed on, and printing that never ends is a failure.

use std::collections::VecDeque;
use std::future::pending;
use std::io;
use std::time::Duration;

use tokio::net::unix::pipe::Receiver;
use tokio::time::{Instant, timeout_at};

use crate::{Failure, Print};

/// For each task.
const BYTES_PASSED_ON: usize = 256 << 10;
/// A crash prints its stack, and then the name of every extension module.
const TAIL_BYTES: usize = 16 << 10;
/// With no input taken and no output given meanwhile.
const ENDLESS_BYTES: usize = 64 << 20;
const ENDLESS_LINES: usize = 1_000_000;
/// The longest that a whole line is held back to travel with others.
const DELAY: Duration = Duration::from_millis(200);
const PIPE_BYTES: usize = 64 << 10;

pub struct Prints {
    pipe: Receiver,
    chunk: Vec<u8>,
    unsent: Vec<u8>,
    allowance: usize,
    tail: VecDeque<u8>,
}

impl Prints {
    pub fn new(pipe: io::PipeReader) -> io::Result<Self> {
        Ok(Self {
            pipe: Receiver::from_owned_fd(pipe.into())?,
            chunk: vec![0; PIPE_BYTES],
            unsent: Vec::new(),
            allowance: BYTES_PASSED_ON,
            tail: VecDeque::new(),
        })
    }

    /// Keeps the process's forks from opening the pipe by way of `/proc`, which Landlock allows.
    pub fn close_to_others(&self) -> io::Result<()> {
        Ok(rustix::fs::fchmod(&self.pipe, rustix::fs::Mode::empty())?)
    }

    /// For the process's next task.
    pub fn reopen(&mut self) -> io::Result<()> {
        self.allowance = BYTES_PASSED_ON;
        Ok(rustix::fs::fchmod(&self.pipe, rustix::fs::Mode::RUSR | rustix::fs::Mode::WUSR)?)
    }

    /// Passes lines on, and returns only if there is no end to them. Safe to cancel.
    pub async fn follow(&mut self, print: Print<'_>) -> Failure {
        let (mut bytes, mut lines, mut due) = (0, 0, Instant::now() + DELAY);
        while bytes < ENDLESS_BYTES && lines < ENDLESS_LINES {
            if Instant::now() >= due {
                let whole = self.unsent.iter().rposition(|byte| *byte == b'\n');
                self.send(whole.map_or(0, |last| last + 1), print);
                due = Instant::now() + DELAY;
            }
            let _ = timeout_at(due, self.pipe.readable()).await;
            match self.pipe.try_read(&mut self.chunk) {
                Ok(read @ 1..) => {
                    bytes += read;
                    lines += self.chunk[..read].iter().filter(|byte| **byte == b'\n').count();
                    self.keep(read);
                    tokio::task::yield_now().await;
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Ok(0) | Err(_) => return pending().await,
            }
        }
        Failure::new("the function prints without end").hint(
            "it printed 64 MiB or a million lines, and took no input and gave no output meanwhile",
        )
    }

    /// Passes on all that has been printed so far.
    pub fn flush(&mut self, print: Print<'_>) {
        // Straight from the pipe: the runtime may not have noticed the last write yet.
        if let Ok(read) = rustix::io::read(&self.pipe, &mut self.chunk[..]) {
            self.keep(read);
        }
        self.send(self.unsent.len(), print);
    }

    /// The last that was printed since this was last asked.
    pub fn take_tail(&mut self) -> String {
        String::from_utf8_lossy(&Vec::from(std::mem::take(&mut self.tail))).into_owned()
    }

    fn keep(&mut self, read: usize) {
        let allowed = read.min(self.allowance);
        self.unsent.extend(&self.chunk[..allowed]);
        self.allowance -= allowed;
        if allowed > 0 && self.allowance == 0 {
            self.unsent.extend(b"\n[the rest of what this process prints is dropped]\n");
        }
        self.tail.extend(&self.chunk[read.saturating_sub(TAIL_BYTES)..read]);
        self.tail.drain(..self.tail.len().saturating_sub(TAIL_BYTES));
    }

    fn send(&mut self, bytes: usize, print: Print<'_>) {
        if bytes > 0 {
            print(String::from_utf8_lossy(self.unsent.drain(..bytes).as_slice()).into_owned());
        }
    }
}
