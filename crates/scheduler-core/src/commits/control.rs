//! Describes, opens, trials, releases, closes, rechecks and pages of digests. Each is sent again until it is answered.
//!
//! A table's opens go one at a time, in recorded order, so that each finds the table as the one
//! before left it. A run that has reserved no sequence number takes its place by that order.
//!
//! A request that is sent again unchanged keeps its ID, so that it joins the first if that is only late.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::api::runs::Redo;
use rebundle_model::catalog_link::{
    CONTROL_BYTES, Call, CallAnswer, DigestPage, MAX_CALLS_PER_REQUEST, RequestId, RowCount,
};
use rebundle_model::{BundleId, Problem, ProblemKind, RunId, TableName, Tick, size};

use crate::runs::Offer;
use crate::stored::Header;
use crate::{Action, Answer, CallId, Described, Rare, Scheduler};

/// It doubles with each silence in a row.
const RESEND_AFTER: Duration = Duration::from_millis(2500);
const LONGEST_RESEND_AFTER: Duration = Duration::from_secs(10);
/// Between tries of the calls that the catalog puts off. It doubles while it carries out no other.
const RETRY_AFTER: Duration = Duration::from_millis(250);
const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(2);
/// A close is seldom waited for, so while other runs need the catalog, closes gather for this long.
const CLOSES_WAIT: Duration = Duration::from_secs(2);
/// While submits overlap, their calls gather for up to this long after each answer. A request for each
/// would use up a limited catalog's slack, and the last submit would then wait for three turns.
const BURST_GATHERS_FOR: Duration = Duration::from_millis(90);
/// Until one is opened they may be a script's dry runs, and each of those would wait.
const DESCRIBES_GATHER_FOR: Duration = Duration::from_millis(15);
const DESCRIBE_DEADLINE: Duration = Duration::from_secs(60);
/// The catalog reads these side by side, beside its loop. A reply holds about 16 full ones.
const MAX_PAGES_PER_REQUEST: usize = 64;
/// Each is read in the catalog's loop.
const MAX_RECHECKS_PER_REQUEST: usize = 16;
/// Each may count the rows of every bundle of its run.
const MAX_RELEASES_PER_REQUEST: usize = 16;
/// Every request is remembered while this many more are sent, every second one for twice as long,
/// every fourth for four times, and so on. So few are kept, and however late all replies are, some
/// are heard.
const REMEMBERED_FOR: u64 = 16;

#[derive(Default)]
pub(crate) struct Control {
    describes: BTreeMap<CallId, Describe>,
    opens: BTreeMap<TableName, BTreeMap<RequestId, RunId>>,
    releases: BTreeSet<RunId>,
    closes: BTreeSet<RunId>,
    rechecks: BTreeSet<RunId>,
    /// The catalog has yet to hear which runs this scheduler keeps.
    pub(super) closes_others: bool,
    /// By where each page starts, so that runs which could share a scan get their last ones together.
    digests: BTreeSet<(BundleId, RunId)>,
    /// What recent requests were about, since an answer to any copy will do. Each has the
    /// count of requests at which it is forgotten.
    sent: BTreeMap<RequestId, (u64, Vec<Subject>)>,
    requests: u64,
    pub(super) awaited: Option<RequestId>,
    last_sent: Tick,
    /// The request that has timed out, until the next is sent.
    overdue: Option<RequestId>,
    silences_in_a_row: u32,
    retries_in_a_row: u32,
    /// When the calls that were put off are tried again, unless a new one takes them along.
    retry_at: Tick,
    has_new_calls: bool,
    not_before: Tick,
    last_answered: Tick,
    /// When a describe or an open last went out.
    pub(super) last_submit: Option<Tick>,
}

struct Describe {
    sources: Vec<TableName>,
    target: TableName,
    redo: Option<Redo>,
    asked_at: Tick,
}

#[derive(PartialEq)]
enum Subject {
    Describe(CallId),
    Open(RunId, RequestId),
    Release(RunId, Offer),
    Trial(RunId, Offer, Vec<BundleId>),
    /// The first page, after the run's open in one request.
    OpeningDigests(RunId),
    Digests(RunId, BundleId),
    Recheck(RunId, Call),
    Close(RunId),
    CloseOthers,
}

impl Control {
    pub fn describe(
        &mut self,
        call: CallId,
        sources: Vec<TableName>,
        target: TableName,
        redo: Option<Redo>,
        now: Tick,
    ) {
        self.describes.insert(call, Describe { sources, target, redo, asked_at: now });
        self.has_new_calls = true;
    }

    /// Returns whether another open on the same table is unanswered.
    pub fn open(&mut self, header: &Header) -> bool {
        let line = self.opens.entry(header.target.clone()).or_default();
        line.insert(header.submit, header.run.clone());
        self.has_new_calls |= line.len() == 1;
        line.len() > 1
    }

    pub fn opened(&mut self, header: &Header) {
        let line = self.opens.get_mut(&header.target).expect("an opening run is in line");
        line.remove(&header.submit);
        if line.is_empty() {
            self.opens.remove(&header.target);
        } else {
            self.has_new_calls = true;
        }
    }

    pub fn release(&mut self, run: RunId) {
        self.has_new_calls |= self.releases.insert(run);
    }

    pub fn forget_release(&mut self, run: &RunId) {
        self.releases.remove(run);
    }

    pub fn fetch_digests(&mut self, run: RunId, from: BundleId) {
        self.has_new_calls |= self.digests.insert((from, run));
    }

    pub fn recheck(&mut self, run: RunId) {
        self.rechecks.insert(run);
    }

    pub fn forget_recheck(&mut self, run: &RunId) {
        self.rechecks.remove(run);
    }

    pub fn close(&mut self, run: RunId) {
        self.has_new_calls |= self.closes.insert(run);
    }

    pub(super) fn stop_awaiting(&mut self, request: RequestId) {
        self.awaited.take_if(|awaited| *awaited == request);
    }

    /// When the next request should go, unless that waits for a reply.
    pub(super) fn due(&self, closes_wait: Option<Duration>) -> Option<Tick> {
        let only_closes = self.describes.is_empty()
            && self.opens.is_empty()
            && self.releases.is_empty()
            && self.rechecks.is_empty()
            && self.digests.is_empty();
        if self.awaited.is_some() || (only_closes && self.closes.is_empty() && !self.closes_others)
        {
            None
        } else if let Some(wait) = closes_wait.filter(|_| only_closes) {
            Some(self.not_before.max(self.last_sent + wait))
        } else if self.has_new_calls {
            Some(self.not_before)
        } else {
            Some(self.not_before.max(self.retry_at))
        }
    }
}

fn backed_off(first: Duration, times: u32, longest: Duration) -> Duration {
    first.saturating_mul(2u32.saturating_pow(times)).min(longest)
}

impl Scheduler {
    /// None if no other run needs the catalog.
    pub(super) fn closes_wait(&self) -> Option<Duration> {
        (!self.active.is_empty()).then_some(CLOSES_WAIT)
    }

    /// Until then, the calls that wait will probably be joined by those of other submits.
    pub(super) fn control_gathered(&self) -> Tick {
        let (control, arrivals) = (&self.catalog.control, &self.arrivals);
        let latest = control.last_answered + BURST_GATHERS_FOR;
        let waiting = control.describes.len() + control.opens.len();
        if waiting == 0 || !arrivals.overlap() {
            Tick(0)
        } else if control.opens.is_empty() && !arrivals.has_opened() {
            control.last_answered + DESCRIBES_GATHER_FOR
        } else if waiting < arrivals.expected(self.now.tick).count() {
            latest
        } else {
            latest.min(arrivals.burst_ends())
        }
    }

    /// It has this `id`, unless it repeats the one before.
    pub(super) fn next_control(&mut self, id: RequestId) -> (RequestId, Vec<Call>) {
        let control = &self.catalog.control;
        let others = control.closes_others.then(|| {
            let headers = self.runs.values().map(|run| &run.header).chain(self.ended.values());
            let kept = headers.map(|header| header.submit).collect();
            (Subject::CloseOthers, Call::CloseOthers { before: id, kept })
        });
        let closes = control.closes.iter();
        let closes = closes.map(|run| (Subject::Close(run.clone()), Call::Close(run.clone())));
        let opens = control.opens.values().filter_map(BTreeMap::first_key_value);
        let opens = opens.map(|(submit, run)| {
            (Subject::Open(run.clone(), *submit), Call::Open(Box::new(self.open_call(run))))
        });
        let describes =
            control.describes.iter().map(|(call, Describe { sources, target, redo, .. })| {
                let (sources, target, redo) = (sources.clone(), target.clone(), redo.clone());
                (Subject::Describe(*call), Call::Describe { sources, target, redo })
            });
        let releases = control.releases.iter().map(|run| {
            let held_back = &self.runs[run].held_back;
            if self.runs[run].header.awaits_trial {
                let (bundles, call) = self.runs[run].trial_call();
                return (Subject::Trial(run.clone(), held_back.offer(), bundles), call);
            }
            let call = Call::Release { run: run.clone(), made: held_back.rows_by_bundle() };
            (Subject::Release(run.clone(), held_back.offer()), call)
        });
        // A run's first page follows its open in one request, so that a small one costs no other.
        let opening = control.opens.values().filter_map(|line| line.values().next());
        let opening = opening.filter_map(|run| {
            let from = self.runs[run].comparison.missing_pages().find(|it| it.0 == 0)?;
            Some((Subject::OpeningDigests(run.clone()), Call::Digests { run: run.clone(), from }))
        });
        let pages =
            opening.chain(control.digests.iter().cloned().map(|(from, run)| {
                (Subject::Digests(run.clone(), from), Call::Digests { run, from })
            }));
        let rechecks = control.rechecks.iter().filter_map(|run| {
            let call = self.runs[run].recheck_call()?;
            Some((Subject::Recheck(run.clone(), call.clone()), call))
        });
        let share = (MAX_CALLS_PER_REQUEST - MAX_PAGES_PER_REQUEST) / 4;
        let mut bytes = 0;
        let (subjects, calls): (Vec<_>, _) = (others
            .into_iter()
            .chain(closes.take(share))
            .chain(opens.take(share)))
        .chain(describes.take(share).chain(releases.take(MAX_RELEASES_PER_REQUEST)))
        .chain(pages.chain(rechecks.take(MAX_RECHECKS_PER_REQUEST)).take(MAX_PAGES_PER_REQUEST))
        .take_while_inclusive(|(_, call)| {
            bytes += size::bytes(call);
            bytes < CONTROL_BYTES
        })
        .unzip();

        let control = &mut self.catalog.control;
        let is_repeated = |id: &RequestId| control.sent.get(id).is_some_and(|it| it.1 == subjects);
        let id = control.overdue.take().filter(is_repeated).unwrap_or(id);
        control.has_new_calls = false;
        (control.awaited, control.last_sent) = (Some(id), self.now.tick);
        if !control.describes.is_empty() || !control.opens.is_empty() {
            control.last_submit = Some(self.now.tick);
        }
        control.requests += 1;
        let count = control.requests;
        control.sent.retain(|_, (until, _)| *until > count);
        let (until, _) = control.sent.entry(id).or_insert((0, subjects));
        *until = (count + (REMEMBERED_FOR << count.trailing_zeros())).max(*until);
        (id, calls)
    }

    pub(super) fn time_out_control(&mut self) {
        let control = &mut self.catalog.control;
        let patience = backed_off(RESEND_AFTER, control.silences_in_a_row, LONGEST_RESEND_AFTER);
        if self.now.tick >= control.last_sent + patience && control.awaited.is_some() {
            control.overdue = control.awaited.take();
            control.silences_in_a_row += 1;
            self.out.count(Rare::ControlResent);
        }
    }

    pub(super) fn on_control_answers(
        &mut self,
        request: RequestId,
        answers: Vec<Result<CallAnswer, Problem>>,
    ) {
        let control = &mut self.catalog.control;
        control.stop_awaiting(request);
        let (_, subjects) = control.sent.remove(&request).unwrap_or_default();
        let is_put_off = |problem: &Problem| problem.kind == ProblemKind::Unavailable;
        (control.silences_in_a_row, control.last_answered) = (0, self.now.tick);
        if answers.iter().any(Result::is_ok) {
            control.retries_in_a_row = 0;
        }
        if answers.iter().any(|it| it.as_ref().is_err_and(is_put_off)) {
            let pause = backed_off(RETRY_AFTER, control.retries_in_a_row, LONGEST_RETRY_AFTER);
            control.retry_at = self.now.tick + pause;
            control.retries_in_a_row += 1;
        }
        for (subject, answer) in subjects.into_iter().zip(answers) {
            let control = &mut self.catalog.control;
            match (subject, answer) {
                (_, Err(problem)) if is_put_off(&problem) => {}
                (
                    Subject::Describe(call),
                    Ok(CallAnswer::Described { sources, target, checks }),
                ) => {
                    if let Some(Describe { asked_at, .. }) = control.describes.remove(&call) {
                        let described = Described {
                            sources,
                            whole: Vec::new(),
                            staging: None,
                            target,
                            checks: checks.into(),
                            asked_at,
                        };
                        self.out.answer(call, Ok(Answer::Described(described)));
                    }
                }
                (Subject::Describe(call), Err(problem)) => {
                    if control.describes.remove(&call).is_some() {
                        self.out.answer(call, Err(problem));
                    }
                }
                (Subject::Open(run, submit), Ok(CallAnswer::Opened(opened))) => {
                    self.for_run(run.clone(), |it| it.on_opened(&run, submit, Ok(opened)));
                }
                (Subject::Open(run, submit), Err(problem)) => {
                    self.for_run(run.clone(), |it| it.on_opened(&run, submit, Err(problem)));
                }
                (Subject::Trial(run, offer, bundles), Ok(CallAnswer::Tried(refused))) => {
                    if control.releases.remove(&run) {
                        self.for_run(run.clone(), |it| {
                            it.on_tried(&run, (offer, bundles), refused)
                        });
                    }
                }
                (Subject::Release(run, offer), Ok(CallAnswer::Counted(count))) => {
                    if control.releases.remove(&run) {
                        self.for_run(run.clone(), |it| it.on_rows_counted(&run, offer, count));
                    }
                }
                (Subject::OpeningDigests(run), Ok(CallAnswer::Digests(page))) => {
                    self.on_page(run, BundleId(0), page);
                }
                // The open before it was refused, or put off.
                (Subject::OpeningDigests(_), Err(_)) => {}
                (Subject::Digests(run, from), Ok(CallAnswer::Digests(page))) => {
                    self.on_page(run, from, page);
                }
                // The run goes on, and writes those bundles anew.
                (Subject::Digests(run, from), Err(_)) => {
                    self.on_page(run, from, DigestPage::default());
                }
                (
                    Subject::Recheck(run, call),
                    answer @ (Ok(CallAnswer::Committed(_) | CallAnswer::MeaningTaken)
                    | Err(Problem { kind: ProblemKind::NotFound, .. })),
                ) => self.for_run(run.clone(), |it| it.on_recheck_answer(&run, &call, answer.ok())),
                // A state that was restored may have lost the run. Its commits will say so.
                (
                    Subject::Release(run, offer),
                    Err(Problem { kind: ProblemKind::NotFound, .. }),
                ) => {
                    if control.releases.remove(&run) {
                        self.on_rows_counted(&run, offer, RowCount::default());
                    }
                }
                (
                    Subject::Close(run),
                    Ok(CallAnswer::Closed) | Err(Problem { kind: ProblemKind::NotFound, .. }),
                ) => {
                    if control.closes.remove(&run) {
                        self.on_closed(&run);
                    }
                }
                (Subject::CloseOthers, Ok(CallAnswer::Closed)) => control.closes_others = false,
                (_, answer) => {
                    control.not_before = self.now.tick + RESEND_AFTER;
                    let alarm = format!("the catalog gave an answer that fits no call: {answer:?}");
                    self.out.act(Action::Alarm(alarm));
                }
            }
        }
    }

    fn on_page(&mut self, run: RunId, from: BundleId, page: DigestPage) {
        let control = &mut self.catalog.control;
        // Those that did not fit the reply need no pause.
        control.has_new_calls |=
            control.digests.remove(&(from, run.clone())) && !control.digests.is_empty();
        self.for_run(run.clone(), |it| it.on_digests(&run, from, page));
    }

    pub(crate) fn expire_describes(&mut self) {
        let now = self.now.tick;
        let overdue =
            |_: &CallId, describe: &mut Describe| now - describe.asked_at > DESCRIBE_DEADLINE;
        for (call, _) in self.catalog.control.describes.extract_if(.., overdue) {
            self.out.answer(call, Err(Problem::unavailable("the catalog does not answer")));
        }
    }
}
