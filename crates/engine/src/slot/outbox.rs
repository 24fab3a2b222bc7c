//! The slot's side of the pipe to its parent. Any thread may send; lines never interleave.

use std::io::{BufWriter, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use rebundle_model::slot_link::FromSlot;
use rebundle_model::worker_link::{Progress, Report};
use tokio::sync::mpsc::UnboundedSender;

/// What a pipe takes at once.
const PIPE_BYTES: usize = 64 << 10;

#[derive(Clone)]
pub struct Outbox {
    pipe: Arc<Mutex<Pipe>>,
    pulse: Arc<AtomicU64>,
    diverted: Option<UnboundedSender<Report>>,
}

struct Pipe {
    writer: BufWriter<Box<dyn Write + Send>>,
    corks: usize,
}

impl Pipe {
    fn flush_unless_corked(&mut self) {
        if self.corks == 0 {
            // A parent that has gone has closed the input too, which ends the slot.
            let _ = self.writer.flush();
        }
    }
}

/// While it is held, lines gather, and wake the parent once. Do not wait for anything meanwhile.
pub struct Cork<'a>(&'a Outbox);

impl Drop for Cork<'_> {
    fn drop(&mut self) {
        let mut pipe = self.0.pipe.lock();
        pipe.corks -= 1;
        pipe.flush_unless_corked();
    }
}

impl Outbox {
    pub fn new(pipe: impl Write + Send + 'static) -> Self {
        let writer = BufWriter::with_capacity(PIPE_BYTES, Box::new(pipe) as _);
        let pipe = Pipe { writer, corks: 0 };
        Self { pipe: Arc::new(Mutex::new(pipe)), pulse: Arc::default(), diverted: None }
    }

    /// One whose reports go to `reports`, and whose progress goes nowhere.
    pub fn divert(&self, reports: UnboundedSender<Report>) -> Self {
        Self { diverted: Some(reports), ..self.clone() }
    }

    pub fn send(&self, message: &FromSlot) {
        self.write(message);
    }

    pub(super) fn write(&self, message: &impl serde::Serialize) {
        let mut line = serde_json::to_vec(message).expect("messages are plain data");
        line.push(b'\n');
        let mut pipe = self.pipe.lock();
        let _as_for_a_flush = pipe.writer.write_all(&line);
        pipe.flush_unless_corked();
    }

    pub fn cork(&self) -> Cork<'_> {
        self.pipe.lock().corks += 1;
        Cork(self)
    }

    pub fn report(&self, report: Report) {
        match &self.diverted {
            Some(reports) => drop(reports.send(report)),
            None => self.send(&FromSlot::Report(report)),
        }
    }

    pub fn progress(&self, progress: Progress) {
        if self.diverted.is_none() {
            let waited = crate::blocking::waited().as_millis() as u64;
            let pulse = self.pulse.load(Ordering::Relaxed) + waited;
            self.send(&FromSlot::Progress { progress, pulse });
        }
    }

    /// Shows the parent that the slot is not hung.
    pub fn beat(&self) {
        self.pulse.fetch_add(1, Ordering::Relaxed);
    }
}
