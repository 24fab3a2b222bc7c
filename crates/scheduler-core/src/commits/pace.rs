//! Finds how often the catalog can be asked, from how it answers.
//!
//! Late answers lengthen the time for which part-filled batches gather. Prompt ones shorten it
//! again. A lost reply, or a single late one, is a fault of the link and changes nothing.
//!
//! A refusal sets a least gap between any two requests. That is a guess, and each later answer corrects
//! it by the queue that it reports. So the gap is that of the catalog's turns, and ends with its limit.
//!
//! The time for which the catalog waited on the store makes no answer late.
//!
//! Full batches go as soon as there is room in a window. It narrows while answers are late or lookups
//! slow, and widens otherwise. So the catalog's queue stays short, but does not run empty while some
//! requests wait for the store or for a lost reply. A window that has been refused or has gone unused says
//! nothing of what the catalog takes now, so it has to grow again. Once the queue has shown a limit, the
//! catalog's [turns](super::turns) take the window's place for as long as there is a queue. A catalog that
//! is merely busy has no turns to lose, and requests by the clock would only pile up there.
//!
//! One slow write makes all replies in flight late together. That counts as one late answer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::Tick;
use rebundle_model::catalog_link::RequestId;

use super::turns::{LEAST_TELLING, REPORTS_APART, Turns};

/// How long a part-filled batch gathers when nobody is waiting for it and nothing pushes back.
const LEAST_LINGER: Duration = Duration::from_millis(250);
const LONGEST_LINGER: Duration = Duration::from_secs(5);
const FIRST_GAP: Duration = Duration::from_millis(50);
const LONGEST_GAP: Duration = Duration::from_secs(60);
const BACK_OFF: f64 = 1.5;
const EASE_LINGER: f64 = 0.9;
/// After this long without a request, what was learnt of the limit is stale.
const FORGET_AFTER: Duration = Duration::from_secs(10);
/// An answer is late if it takes this much longer than the quickest, and than its jobs explain.
const LATE_BY: Duration = Duration::from_millis(100);
const PER_COMMIT: Duration = Duration::from_millis(1);
/// A reply is given up on after a few times the usual wait, within these bounds.
const HURRIED_TIMEOUT: Duration = Duration::from_millis(200);
const LEAST_TIMEOUT: Duration = Duration::from_millis(1200);
const LONGEST_TIMEOUT: Duration = Duration::from_millis(2500);
/// The full requests in flight. At 150 ms each, the most allow 160,000 jobs a second.
const LEAST_WINDOW: usize = 2;
const WIDEST_WINDOW: usize = 48;
/// The window widens while the catalog's queue is shorter than the first, and narrows while it is
/// longer than the second. Every other request waits in that queue too.
const QUEUE: (Duration, Duration) = (Duration::from_millis(100), Duration::from_millis(250));
/// An answer that takes longer than this has probably queued at the store, which that does not show.
const SLOW_ANSWER: Duration = Duration::from_millis(1600);
/// Turns this far apart leave the catalog the time to look at each commit's files itself.
const SLOW_TURN: Duration = Duration::from_millis(800);
/// The window halves each time that so long passes without half of it in flight.
const UNUSED_FOR: Duration = Duration::from_secs(2);
const REMEMBERED_ANSWERS: usize = 7;
const REMEMBERED_REQUESTS: usize = 256;

#[derive(Default)]
pub(crate) struct Pace {
    pub requests_sent: u64,
    pub requests_refused: u64,
    /// How far apart the catalog's turns are, by the last answer.
    turn: Duration,
    turns: Turns,
    /// What the newest answer about jobs has reported.
    queue: Duration,
    busy: Duration,
    /// When one last said that the catalog is busy.
    last_busy: Option<Tick>,
    gap: Option<Duration>,
    linger: Option<Duration>,
    last_sent: Option<Tick>,
    last_batch: Option<Tick>,
    /// The replies to so many of the first requests say nothing newer than the gap.
    gap_knows: u64,
    unanswered: BTreeMap<RequestId, Sent>,
    waits: VecDeque<Duration>,
    /// The newest request with jobs that has been answered, and when any such was last.
    passed: Option<(RequestId, Tick)>,
    quickest: Option<Duration>,
    /// By how much the window is wider than the least.
    extra: usize,
    last_used: Tick,
    late_in_a_row: u32,
    /// When the last answer came that counted as late, and likewise as slow, unless a prompt one has followed.
    last_late: Tick,
    last_slow: Option<Tick>,
    timeouts_in_a_row: u32,
}

#[derive(Clone, Copy)]
struct Sent {
    at: Tick,
    /// How many had been sent with it.
    number: u64,
    /// None for a control request.
    commits: Option<usize>,
}

impl Pace {
    /// The earliest time for any request.
    pub(super) fn not_before(&self) -> Tick {
        self.last_sent.zip(self.gap).map_or(Tick(0), |(sent, gap)| sent + gap)
    }

    /// The time for a part-filled batch that nobody is waiting for.
    pub(super) fn gathered(&self) -> Tick {
        self.last_batch.map_or(Tick(0), |sent| sent + self.linger.unwrap_or(LEAST_LINGER))
    }

    /// For an answer which says how long the next request would `queue`, behind those `in_flight`.
    pub(super) fn note_queue(&mut self, queue: Duration, in_flight: usize) {
        self.turn = queue / in_flight.max(1) as u32;
    }

    /// Whether what was seen ahead of a commit would be old by its swap.
    pub(super) fn is_slow(&self) -> bool {
        self.turn.max(self.turn_spacing().max(self.gap).unwrap_or_default()) >= SLOW_TURN
    }

    pub fn full_batches_at_once(&self) -> usize {
        LEAST_WINDOW + self.extra
    }

    /// None unless the catalog has shown a limit.
    pub(super) fn turn_spacing(&self) -> Option<Duration> {
        self.turns.spacing()
    }

    pub(super) fn has_queued(&self, now: Tick) -> bool {
        self.turns.has_queued(now) || self.last_busy.is_some_and(|at| now - at <= REPORTS_APART)
    }

    /// When a full request should leave, unless that waits for a reply.
    pub(super) fn full_batch_due(
        &self,
        now: Tick,
        in_flight: usize,
        window: usize,
    ) -> Option<Tick> {
        // Without a queue, the turns may be closer than they have seemed.
        if self.turn_spacing().is_none()
            || self.busy > QUEUE.1
            || (in_flight < window && self.queue < QUEUE.0)
        {
            return (in_flight < window).then_some(now);
        }
        let is_later = |id: &&RequestId| self.passed.is_none_or(|(newest, _)| newest < **id);
        let unanswered = self.unanswered.keys().rev().take_while(is_later).count();
        (in_flight < LEAST_WINDOW || self.turns.has_room(unanswered)).then(|| self.turns.next(now))
    }

    /// The commits in a request, until it is [`Self::answered`].
    pub(super) fn commits_in(&self, id: RequestId) -> Option<usize> {
        self.unanswered.get(&id)?.commits
    }

    /// For an answer about jobs, before [`Self::answered`]. A window that is not used does not widen.
    pub(super) fn resize(
        &mut self,
        now: Tick,
        id: RequestId,
        queue: Duration,
        busy: Duration,
        in_flight: usize,
    ) {
        let Some(&Sent { at: sent, .. }) = self.unanswered.get(&id) else { return };
        let wait = now - sent;
        // One that has been passed may have been delayed on its way, and tell of an old queue.
        if self.passed.is_none_or(|(newest, _)| newest < id) {
            self.turns.note_queue(now, queue);
            (self.queue, self.busy) = (queue, busy);
            self.last_busy = self.last_busy.max((busy >= LEAST_TELLING).then_some(now));
        }
        let queue = queue + busy;
        let is_used = in_flight * 2 >= self.full_batches_at_once();
        if is_used {
            self.last_used = now;
        }
        // A lone late reply may only have been delayed on its way.
        let is_slow = |limit| wait > limit && self.last_slow.is_some_and(|it| it <= sent);
        if is_slow(SLOW_ANSWER) || queue > QUEUE.1 * 2 {
            self.extra /= 2;
        } else if queue > QUEUE.1 || is_slow(SLOW_ANSWER * 3 / 4) {
            self.extra = self.extra.saturating_sub(1);
        } else if queue < QUEUE.0 && wait < SLOW_ANSWER * 3 / 4 && is_used && self.gap.is_none() {
            self.extra = (self.extra + 1).min(WIDEST_WINDOW - LEAST_WINDOW);
        }
        self.last_slow = (wait > SLOW_ANSWER * 3 / 4).then(|| self.last_slow.unwrap_or(now));
    }

    pub fn requests_per_minute(&self) -> Option<f64> {
        self.gap.max(self.linger).map(|gap| 60.0 / gap.as_secs_f64())
    }

    /// The median ignores the odd delayed reply, which a mean would not.
    pub(super) fn timeout(&self, commits: usize, hurry: bool) -> Duration {
        let usual = self.waits.iter().sorted().nth(self.waits.len() / 2).copied();
        let least = if hurry { HURRIED_TIMEOUT } else { LEAST_TIMEOUT };
        let timeout = (usual.unwrap_or_default() * 3).max(least) + PER_COMMIT * commits as u32;
        (timeout * 2u32.pow(self.timeouts_in_a_row.min(4))).min(LONGEST_TIMEOUT)
    }

    /// A request that a later one has passed is probably lost, once the replies have stopped. After a
    /// time of long queues, its timeout would take seconds to find that out.
    pub(super) fn taken_for_lost(&self, id: RequestId) -> Option<Tick> {
        self.passed.filter(|(newest, _)| id < *newest).map(|(_, at)| at + 2 * HURRIED_TIMEOUT)
    }

    pub(super) fn timed_out(&mut self) {
        self.timeouts_in_a_row += 1;
    }

    pub(super) fn sent(&mut self, now: Tick, id: RequestId, commits: Option<usize>) {
        let stale_after = FORGET_AFTER + self.gap.unwrap_or_default() * 2;
        if self.last_sent.replace(now).is_some_and(|sent| now - sent > stale_after) {
            (self.gap, self.linger, self.late_in_a_row, self.extra) = (None, None, 0, 0);
            self.waits.clear();
            self.turns = Turns::default();
        }
        self.turns.note_sent(now);
        while now - self.last_used >= UNUSED_FOR && self.extra > 0 {
            (self.extra, self.last_used) = (self.extra / 2, self.last_used + UNUSED_FOR);
        }
        if commits.is_some() {
            self.last_batch = Some(now);
        }
        self.requests_sent += 1;
        self.unanswered.insert(id, Sent { at: now, number: self.requests_sent, commits });
        if self.unanswered.len() > REMEMBERED_REQUESTS {
            self.unanswered.pop_first();
        }
    }

    /// While swaps are limited, answers are late however seldom they are asked for.
    pub(super) fn answered(
        &mut self,
        now: Tick,
        id: RequestId,
        lookups: Duration,
        swaps_are_limited: bool,
    ) {
        let Some(Sent { at: sent, commits, .. }) = self.unanswered.remove(&id) else { return };
        let wait = now - sent;
        self.timeouts_in_a_row = 0;
        let own_wait = wait.saturating_sub(lookups);
        let quickest = self.quickest.map_or(own_wait, |quickest| quickest.min(own_wait));
        self.quickest = Some(quickest);
        let is_late = own_wait > quickest + LATE_BY + PER_COMMIT * commits.unwrap_or(0) as u32;
        if commits.is_some() {
            self.waits.push_back(wait);
            if self.waits.len() > REMEMBERED_ANSWERS {
                self.waits.pop_front();
            }
            // Lookups queue at the store one behind another, so each slow answer counts.
            self.last_slow =
                self.last_slow.map(|it| if lookups > own_wait { sent.min(it) } else { it });
            self.passed = Some((self.passed.map_or(id, |(newest, _)| newest.max(id)), now));
        }
        if swaps_are_limited {
            self.linger = None;
        } else if !is_late {
            self.late_in_a_row = 0;
            let eased = self.linger.map(|linger| linger.mul_f64(EASE_LINGER));
            self.linger = eased.filter(|linger| *linger > LEAST_LINGER);
        } else if commits.is_some() && self.last_late <= sent {
            // A burst of submits makes its own answers late, and is over before batches could adapt.
            (self.late_in_a_row, self.last_late) = (self.late_in_a_row + 1, now);
            if self.late_in_a_row >= 2 {
                // A catalog that is merely slow is late at any pace, so this must have an end.
                let longest = (own_wait * 2).clamp(LEAST_LINGER, LONGEST_LINGER);
                let linger = self.linger.unwrap_or(LEAST_LINGER);
                self.linger = Some(linger.mul_f64(BACK_OFF).min(longest).max(linger));
            }
        }
    }

    /// For any answer, before [`Self::answered`]. Its `queue` ends a turn after the newest request's.
    pub(super) fn correct_gap(&mut self, now: Tick, id: RequestId, queue: Duration) {
        let sent = self.unanswered.get(&id).filter(|it| it.number > self.gap_knows);
        let Some((gap, sent)) = self.gap.zip(sent) else { return };
        self.gap_knows = sent.number;
        let turn = (now + queue - sent.at) / (self.requests_sent - sent.number + 1) as u32;
        // Without a queue, the turns may be any amount closer.
        let gap = if queue < LEAST_TELLING { turn.min(gap / 2) } else { turn.min(LONGEST_GAP) };
        self.gap = (gap > FIRST_GAP / 2).then_some(gap);
    }

    pub(super) fn refused(&mut self, now: Tick, id: RequestId, queue: Duration) {
        let Some(sent) = self.unanswered.remove(&id) else { return };
        self.requests_refused += 1;
        self.extra = 0;
        self.turns.note_refusal(now);
        if sent.number <= self.gap_knows {
            return;
        }
        self.gap_knows = self.requests_sent;
        // At first it may only have stood still, while requests left for turns that are as they were.
        if self.gap.is_some() {
            self.turns = Turns::default();
        }
        let gap = self.gap.unwrap_or_default().mul_f64(BACK_OFF).max(queue);
        self.gap = Some(gap.clamp(FIRST_GAP, LONGEST_GAP));
    }
}

#[cfg(test)]
mod tests {
    use rebundle_model::Epoch;

    use super::*;

    fn send(pace: &mut Pace) -> (Tick, RequestId) {
        let id = RequestId { epoch: Epoch(1), serial: pace.requests_sent };
        let now = pace.not_before();
        pace.sent(now, id, Some(1));
        (now, id)
    }

    #[test]
    fn the_window_is_narrow_when_the_pace_after_a_refusal_ends() {
        let mut pace = Pace { extra: 30, ..Pace::default() };
        let (now, id) = send(&mut pace);
        pace.refused(now, id, Duration::ZERO);
        while pace.gap.is_some() {
            let (now, id) = send(&mut pace);
            pace.resize(now, id, Duration::ZERO, Duration::ZERO, LEAST_WINDOW);
            pace.correct_gap(now, id, Duration::ZERO);
            pace.answered(now, id, Duration::ZERO, false);
        }
        assert_eq!(pace.full_batches_at_once(), LEAST_WINDOW);
    }

    #[test]
    fn the_slowest_pace_lasts_while_there_is_a_queue_and_then_ends_even_if_answers_are_late() {
        for wait in [Duration::ZERO, LATE_BY * 2] {
            let mut pace = Pace::default();
            while pace.gap < Some(LONGEST_GAP) {
                let (now, id) = send(&mut pace);
                pace.refused(now, id, Duration::ZERO);
            }
            let mut gap_after = |answers, queue| {
                for _ in 0..answers {
                    let (now, id) = send(&mut pace);
                    pace.correct_gap(now + wait, id, queue);
                }
                pace.gap
            };
            assert_eq!(gap_after(100, LONGEST_GAP - wait), Some(LONGEST_GAP));
            assert_eq!(gap_after(4, Duration::ZERO), None);
        }
    }
}
