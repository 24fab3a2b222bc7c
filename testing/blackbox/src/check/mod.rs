//! Holds a record against the promises.
//!
//! A call takes effect at some moment between its `begin` and its `end`, and one that ended without
//! an answer may take effect at any later time too. So one call is before another only if it ended
//! before the other began.

mod access;
mod calls;
mod closing;
mod jobs;
mod names;
mod order;
mod reads;
mod repairs;
mod runs;
mod shrinking;
mod sources;
mod stored;
mod undo;
mod versions;

use std::collections::BTreeMap;
use std::ops::Range;

use rebundle_model::RunId;
use rebundle_model::api::runs::{BundleState, BundleStatus, RunState, RunStatus};

use crate::function::Function;
use crate::record::{Call, Content, DONE, Inventory, Record, Request, Time, Work};
use crate::source::Row;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// P1: a committed bundle holds exactly its run's output.
    ExactRows,
    /// P2: an unknown commit is settled under its own job ID before its run ends.
    SettledCommits,
    /// P3: an older run never overwrites a newer one.
    RunOrder,
    /// P4: what is committed is neither lost nor redone, and an outcome never changes.
    NothingLost,
    /// P5: a run is accepted whole or not at all.
    WholeAdmission,
    /// P6: a bundle holds the rows of one query over whole tables.
    OneQuery,
    /// P7: after a refresh, each bundle holds its recipe's rows on the present inputs.
    FreshRows,
    /// P7: a refresh reads one version of each import.
    OneVersion,
    /// `stale` lists every bundle that lacks its fresh rows, and none after a refresh.
    Staleness,
    /// A table's checks bind later runs, and `--diff` counts what a run would change.
    Checks,
    /// Rule 9: a read sees one version, with all that was reported before it began.
    FreshReads,
    /// A tag shows the table as its run left it, and the store alone shows every run that is done.
    Snapshots,
    /// `verify` finds all damage and nothing else, and its commands redo just those bundles.
    Repairs,
    /// A token or session opens what it was given for, until it is revoked.
    Access,
    /// A cancel or resume acts at most once, and never after a later one.
    Revisions,
    /// A stopped run holds its table until it is closed, and `close` is final.
    Closing,
    /// Without `--allow-shrink`, a run that would lose nine tenths commits nothing. No other fails.
    Shrinking,
    /// A rollback or a restore leaves the rows of the newest run that stands, or fails.
    Undo,
    /// An import loses nothing unasked, and `restore` takes back a name's last change.
    Versions,
    /// Exit codes, counts and states mean what the manual says.
    Contract,
    /// Faults cost only time: once they end, everything settles.
    Recovery,
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

pub fn check(record: &Record) -> Vec<Violation> {
    let mut found = Found(Vec::new());
    for incident in &record.incidents {
        found.push(Promise::Recovery, incident.clone());
    }
    if record.settled_at.is_none() {
        found.push(Promise::Recovery, "some run never settled".into());
    }
    if let Some(flaw) = record.inventory.as_ref().and_then(Inventory::flaw) {
        found.push(Promise::Recovery, flaw);
    }
    // A restore proves nothing unless there was something to forget.
    for call in record.forgotten.iter().filter(|call| call.code != DONE) {
        found.push(Promise::Recovery, format!("{} after the backup: {}", at(call), call.said));
    }
    let history = History::of(record);
    access::check(&history, &mut found);
    calls::check(&history, &mut found);
    runs::check(&history, &mut found);
    closing::check(&history, &mut found);
    let commits = jobs::check(&history, &mut found);
    undo::check(&history, &commits, &mut found);
    reads::check(&history, commits, &mut found);
    repairs::check(&history, &mut found);
    sources::check(&history, &mut found);
    order::check(&history, &mut found);
    shrinking::check(&history, &mut found);
    versions::check(&history, &mut found);
    found.0
}

pub struct Found(pub Vec<Violation>);

impl Found {
    pub fn push(&mut self, promise: Promise, detail: String) {
        self.0.push(Violation { promise, detail });
    }
}

/// Records a violation unless a condition holds.
macro_rules! require {
    ($found:expr, $promise:ident, $holds:expr, $($detail:tt)+) => {
        let holds: bool = $holds;
        if !holds {
            $found.push($crate::check::Promise::$promise, format!($($detail)+));
        }
    };
}
pub(crate) use require;

/// The record, arranged by run.
struct History<'a> {
    record: &'a Record,
    runs: BTreeMap<&'a RunId, Run<'a>>,
}

struct Run<'a> {
    id: &'a RunId,
    work: &'a Work,
    submits: Vec<&'a Call>,
    /// The call that gave it its place, unless its command took that itself.
    reservation: Option<&'a Call>,
    /// Every status that any call gave. There is none if the run was never accepted.
    seen: Vec<(&'a Call, &'a RunStatus)>,
}

impl<'a> History<'a> {
    fn of(record: &'a Record) -> Self {
        let mut runs = BTreeMap::new();
        for call in &record.calls {
            if let Request::Submit { run: id, work, .. } = &call.request {
                let new =
                    Run { id, work, submits: Vec::new(), reservation: None, seen: Vec::new() };
                runs.entry(id).or_insert(new).submits.push(call);
            }
        }
        for call in &record.calls {
            if let (Request::Reserve(id), DONE) = (&call.request, call.code) {
                runs.entry(id).and_modify(|run| run.reservation = Some(call));
            }
            for status in call.statuses() {
                runs.entry(&status.run).and_modify(|run| run.seen.push((call, status)));
            }
        }
        Self { record, runs }
    }

    /// The runs that exist, each with its last status that lists bundles.
    fn accepted(&self) -> impl Iterator<Item = (&Run<'a>, &'a RunStatus)> {
        self.runs.values().filter_map(|run| Some((run, run.last()?)))
    }

    fn calls(&self, wanted: impl Fn(&Request) -> bool) -> impl Iterator<Item = &'a Call> {
        self.record.calls.iter().filter(move |call| wanted(&call.request))
    }

    fn is_settled(&self, call: &Call) -> bool {
        self.record.settled_at.is_some_and(|settled_at| call.begin >= settled_at)
    }

    /// The table that a run writes, by the name that it was made with.
    fn table_of(&self, run: &RunId) -> &'a str {
        match self.runs[run].work {
            Work::Function(function) => &function.table,
            Work::Question(question) => &question.into,
            Work::Rollback(earlier) | Work::Redo { earlier, .. } => self.table_of(earlier),
            Work::Restore { table, .. } => table,
            Work::Invalid(_) => "refused",
        }
    }

    /// The run that was submitted with this one's function, and whose ID its rows bear.
    fn origin(&self, run: &RunId) -> &Run<'a> {
        match self.runs[run].work {
            Work::Redo { earlier, .. }
            | Work::Function(Function { repeats: Some(earlier), .. }) => self.origin(earlier),
            _ => &self.runs[run],
        }
    }

    /// Its commits change no row, and no bundle's holder.
    fn is_repair(&self, run: &RunId) -> bool {
        matches!(self.runs[run].work, Work::Redo { .. })
    }

    /// What a function must make of a bundle.
    fn output(&self, run: &RunId, bundle: u64) -> Content {
        match self.runs[run].work {
            Work::Question(question) => question.answers.get(&bundle).copied().unwrap_or_default(),
            _ => Content::of(self.rows(run, bundle)),
        }
    }

    fn rows(&self, run: &RunId, bundle: u64) -> Vec<Row> {
        let Work::Function(function) = self.origin(run).work else { return Vec::new() };
        let input = match &function.reads_run {
            Some(earlier) => self.rows(earlier, bundle),
            None => self.record.source.rows(bundle),
        };
        function.apply(bundle, input)
    }
}

impl<'a> Run<'a> {
    fn last(&self) -> Option<&'a RunStatus> {
        self.seen.iter().rev().map(|(_, status)| *status).find(|status| status.bundles.is_some())
    }

    fn submitted_at(&self) -> Time {
        self.submits.iter().map(|call| call.begin).min().unwrap_or_default()
    }

    /// From when until when it may have been given its place in the order. Each command takes a
    /// new one, before it ends in any way.
    fn placed(&self) -> Range<Time> {
        let last = self.submits.iter().map(|call| call.end).max().unwrap_or(Time::MAX);
        let by_command = self.submitted_at()..last.min(self.accepted_by());
        self.reservation.map_or(by_command, |call| call.begin..call.end)
    }

    /// By when it was certainly open.
    fn accepted_by(&self) -> Time {
        let answers = self.submits.iter().copied().filter(|call| call.accepted().is_some());
        let proofs = answers.chain(self.seen.iter().map(|(call, _)| *call));
        proofs.map(|call| call.end).min().unwrap_or(Time::MAX)
    }

    /// By when it was certainly done.
    fn done_by(&self) -> Time {
        let proof = self.seen.iter().find(|(_, status)| status.state == RunState::Done);
        proof.map_or(Time::MAX, |(call, _)| call.end)
    }
}

fn bundles(status: &RunStatus) -> impl Iterator<Item = (u64, &BundleStatus)> {
    status.bundles.iter().flatten().map(|bundle| (bundle.job.bundle.0, bundle))
}

fn bundles_in(status: &RunStatus, state: BundleState) -> impl Iterator<Item = u64> {
    bundles(status).filter(move |(_, bundle)| bundle.state == state).map(|(number, _)| number)
}

/// Names a call, so that it can be found in the record.
fn at(call: &Call) -> String {
    let kind: &str = (&call.request).into();
    format!("{kind} at {}..{}", call.begin, call.end)
}

/// Every two of these of which the first ended before the second began.
fn in_order<'a, T>(
    seen: &'a [(&'a Call, T)],
) -> impl Iterator<Item = (&'a (&'a Call, T), &'a (&'a Call, T))> {
    seen.iter().flat_map(move |later| {
        seen.iter()
            .take_while(|(call, _)| call.end < later.0.begin)
            .map(move |earlier| (earlier, later))
    })
}
