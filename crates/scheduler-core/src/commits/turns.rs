//! Finds how far apart a limited catalog's turns are, and gives each of them a request.
//!
//! A reply also waits for the store: for a durable write, and for any lookups. Meanwhile the catalog goes
//! on taking requests, and a turn that it does not use is gone. So while its limit is known, full
//! requests leave by the clock, and replies only correct that.

use std::collections::VecDeque;
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::Tick;

/// A request leaves this long before its turn. Every other request waits as long.
const LEAD: Duration = Duration::from_millis(150);
/// A shorter queue, or shorter turns, may only be an error of the clocks.
pub(super) const LEAST_TELLING: Duration = Duration::from_millis(50);
/// The spacing is measured over this many requests, while no two reports of a queue are further apart.
const SAMPLE_REQUESTS: u64 = 4;
pub(super) const REPORTS_APART: Duration = Duration::from_secs(3);
const REMEMBERED_SAMPLES: usize = 5;
/// A request that left this shortly before a reply came may be missing from the queue that it reports.
const IN_TRANSIT: Duration = Duration::from_millis(60);
/// A catalog that takes this much more than its turns allow, with no queue, has another limit or none.
const SLACK: Duration = Duration::from_secs(2);
/// The turns that may be taken after the newest request that has been answered. It bounds what a
/// catalog that has stopped leaves unresolved.
const UNANSWERED_FOR: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Turns {
    samples: VecDeque<Duration>,
    /// Where the next sample begins, and the last report of a queue.
    first: Option<Report>,
    last: Option<Report>,
    /// When the catalog will have a turn for one more request.
    free_at: Tick,
    sent: u64,
    in_transit: VecDeque<Tick>,
}

/// When the catalog was to be free after so many requests.
#[derive(Clone, Copy)]
struct Report {
    free_at: Tick,
    sent: u64,
}

impl Turns {
    /// None unless the catalog has shown a limit.
    pub fn spacing(&self) -> Option<Duration> {
        let median = self.samples.iter().sorted().nth(self.samples.len() / 2).copied();
        median.filter(|it| *it >= LEAST_TELLING)
    }

    /// Whether the catalog has lately reported a queue.
    pub fn has_queued(&self, now: Tick) -> bool {
        self.last.is_some_and(|last| now - last.free_at <= REPORTS_APART)
    }

    /// Whether a request may follow so many that are `unanswered`.
    pub fn has_room(&self, unanswered: usize) -> bool {
        self.spacing().is_some_and(|it| it * (unanswered as u32) < UNANSWERED_FOR)
    }

    /// When a full request should leave.
    pub fn next(&self, now: Tick) -> Tick {
        now + (self.free_at - now).saturating_sub(LEAD)
    }

    pub fn note_sent(&mut self, now: Tick) {
        self.sent += 1;
        self.free_at = self.free_at.max(now) + self.spacing().unwrap_or_default();
        while self.in_transit.pop_front_if(|at| now - *at >= IN_TRANSIT).is_some() {}
        self.in_transit.push_back(now);
    }

    /// The catalog's queue is full. The next reply says how long it is.
    pub fn note_refusal(&mut self, now: Tick) {
        self.free_at = self.free_at.max(now + SLACK);
    }

    /// For a reply which has just said how long the next request would `queue`.
    pub fn note_queue(&mut self, now: Tick, queue: Duration) {
        let report = Report { free_at: now + queue, sent: self.sent };
        if queue >= LEAST_TELLING {
            self.measure(now, report);
        } else if let Some((last, spacing)) = self.last.zip(self.spacing())
            && let taken = ((self.sent - last.sent) as u32).saturating_sub(self.in_transit(now))
            && last.free_at + spacing * taken > now + SLACK
        {
            self.samples.clear();
        }
        let at_most = report.free_at + self.spacing().unwrap_or_default() * self.in_transit(now);
        self.free_at = self.free_at.clamp(report.free_at, at_most);
    }

    fn measure(&mut self, now: Tick, report: Report) {
        if !self.has_queued(now) {
            self.first = None;
        }
        self.last = Some(report);
        let first = self.first.get_or_insert(report);
        let requests = report.sent - first.sent;
        if requests >= SAMPLE_REQUESTS {
            self.samples.push_back((report.free_at - first.free_at) / requests as u32);
            *first = report;
            if self.samples.len() > REMEMBERED_SAMPLES {
                self.samples.pop_front();
            }
        }
    }

    fn in_transit(&self, now: Tick) -> u32 {
        self.in_transit.iter().filter(|at| now - **at < IN_TRANSIT).count() as u32
    }
}
