//! Each read of a table: exact rows, from one version, no older than what was known before it.
//!
//! A bundle's history is its commits in the order of runs. A read must show, for each bundle, a
//! point in that history between the last commit known when the read began and the last that could
//! have happened when it ended. What a read shows is then known to later reads.
//!
//! A read of the past has an earlier [`Window`], and is explained in the same way.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::RunId;

use super::jobs::{Commit, Commits};
use super::names::{Tenure, tables_named, tenures};
use super::repairs::damage;
use super::{Found, History, Promise, Run, at, require};
use crate::oracle::LOGS;
use crate::record::{Answer, Call, Content, DONE, INVALID, Part, Request, Time, Work};
use crate::source::{SOURCE, SPARSE, STEADY};

struct Reads<'a, 'h> {
    history: &'h History<'a>,
    commits: Commits<'a>,
    outputs: BTreeMap<(&'a RunId, u64), Content>,
    /// What each run's rows have named as their input.
    inputs: BTreeMap<&'a str, &'a str>,
    /// For each function's first run and each bundle, the reruns and by when they had committed.
    reruns: BTreeMap<(&'a str, u64), Vec<(Time, &'a RunId)>>,
}

/// When the version that a read shows must have been the current one.
struct Window<'a> {
    from: Time,
    until: Time,
    /// Runs whose every commit it must show.
    whole: BTreeSet<&'a RunId>,
}

/// For each bundle, the fewest commits that explain a read.
type Explanation = Vec<(u64, usize)>;

/// The first sign of each promise that a read breaks.
type Broken = BTreeMap<Promise, String>;

pub(super) fn check<'a>(history: &History<'a>, commits: Commits<'a>, found: &mut Found) {
    let made = commits.iter().flat_map(|((_, bundle), all)| all.iter().map(|it| (it.run, *bundle)));
    let outputs = made.map(|(run, bundle)| ((run, bundle), history.output(run, bundle))).collect();
    let mut reruns = BTreeMap::<_, Vec<_>>::new();
    let is_rerun = |run| history.origin(run).id != run && !history.is_repair(run);
    for ((_, bundle), commits) in &commits {
        for Commit { run, by, .. } in commits.iter().filter(|it| is_rerun(it.run)) {
            let place = (history.origin(run).id.as_str(), *bundle);
            reruns.entry(place).or_default().push((*by, *run));
        }
    }
    let mut reads = Reads { history, commits, outputs, inputs: BTreeMap::new(), reruns };
    for call in &history.record.calls {
        if let Request::Export(name)
        | Request::Table(name)
        | Request::Iceberg(name)
        | Request::Travel { table: name, .. }
        | Request::Hinted(name)
        | Request::Query(name)
        | Request::Verify(name)
        | Request::Library(name) = &call.request
        {
            reads.check(call, name, found);
        }
    }
    let [events, sparse, steady, logs] = [SOURCE, SPARSE, STEADY, LOGS].map(|name| {
        tenures(history, |request| match request {
            Request::Import { source, label } if source == name => Some(label),
            _ => None,
        })
    });
    for (run, last) in history.accepted() {
        let Some(&input) = reads.inputs.get(run.id.as_str()) else { continue };
        let (input, now) = input.split_once('@').map_or((input, None), |(it, now)| (it, Some(now)));
        let is_fixed = now.is_none_or(|now| now == last.submitted_at.0.to_string());
        require!(found, ExactRows, is_fixed, "{now:?} is not when {} was submitted", run.id);
        let (imports, reads_run) = match history.origin(run.id).work {
            Work::Function(function) if function.from == SPARSE => (&sparse, None),
            Work::Function(function) if function.from == STEADY => (&steady, None),
            Work::Function(function) => (&events, function.reads_run.as_ref()),
            Work::Question(_) => (&logs, None),
            Work::Rollback(_) | Work::Restore { .. } | Work::Redo { .. } | Work::Invalid(_) => {
                continue;
            }
        };
        let was_current =
            |it: &Tenure<'_>| it.from < run.accepted_by() && run.submitted_at() < it.until;
        let pinned = match reads_run {
            Some(earlier) => earlier.as_str() == input,
            None => imports.iter().any(|import| import.value == input && was_current(import)),
        };
        require!(found, ExactRows, pinned, "{} read {input}, not its source at submit", run.id);
    }
}

impl<'a> Reads<'a, '_> {
    fn check(&mut self, call: &'a Call, name: &'a str, found: &mut Found) {
        let tables = tables_named(self.history, name);
        if let (Request::Travel { run, .. }, INVALID) = (&call.request, call.code) {
            let is_due = self.must_have_a_tag(call, name, run);
            require!(found, Snapshots, !is_due, "{} of {run}: {}", at(call), call.said);
        } else if call.code == INVALID {
            let exists = tables.iter().any(|it| it.begun_by < call.begin && call.end < it.lasts_to);
            let is_damaged = matches!(call.request, Request::Export(_) | Request::Query(_))
                && !damage(self.history, name, call.begin).is_empty();
            // A version can be collected while it is being read, if that outlasts its retention.
            let outrun = matches!(call.request, Request::Export(_) | Request::Iceberg(_))
                && call.end - call.begin >= self.history.record.retention
                && !self.history.is_settled(call)
                && call.said.contains("tables/")
                && !call.said.contains("rebundle verify");
            require!(
                found,
                NothingLost,
                !exists || outrun || is_damaged,
                "{} of {name}: {}",
                at(call),
                call.said
            );
        }
        if call.code != DONE || matches!(call.request, Request::Verify(_)) {
            return;
        }
        if let Answer::Rows { bundles, in_order, .. } = &call.answer {
            require!(found, ExactRows, *in_order, "{}: a file of {name} is not sorted", at(call));
            for (bundle, parts) in bundles {
                for Part { run, input, .. } in parts {
                    let run = self.maker(call, run, *bundle);
                    let first = *self.inputs.entry(run).or_insert(input);
                    require!(
                        found,
                        ExactRows,
                        first == input,
                        "{run} read both {first} and {input}"
                    );
                }
            }
        }
        let current = tables.iter().filter(|it| it.from < call.end && call.begin < it.until);
        let (fitting, unfitting): (Vec<_>, Vec<_>) =
            current.map(|it| (it.value, self.explain(call, it.value))).partition(|it| it.1.is_ok());
        match &fitting[..] {
            [(table, Ok(explanation))] => {
                for (bundle, count) in explanation {
                    let commits = self.commits.get_mut(&(*table, *bundle)).into_iter().flatten();
                    commits.take(*count).for_each(|commit| commit.by = commit.by.min(call.end));
                }
            }
            [] => {
                let reason = unfitting.into_iter().filter_map(|(_, why)| why.err()).next_back();
                let unmade = || [(Promise::WholeAdmission, "no run made it".into())].into();
                for (promise, why) in reason.unwrap_or_else(unmade) {
                    found.push(promise, format!("{} of {name}: {why}", at(call)));
                }
            }
            _ => {}
        }
    }

    /// Rows bear the ID of their function's first run, also when a rerun has made them again.
    fn maker(&self, call: &Call, label: &'a str, bundle: u64) -> &'a str {
        let reruns = self.reruns.get(&(label, bundle)).into_iter().flatten();
        let last = reruns.filter(|(by, _)| *by < call.begin).max();
        last.map_or(label, |(_, rerun)| rerun.as_str())
    }

    fn commits_to(&self, table: &'a str) -> impl Iterator<Item = &Commit<'a>> {
        self.commits.range((table, 0)..=(table, u64::MAX)).flat_map(|(_, commits)| commits)
    }

    fn window(&self, call: &Call, table: &'a str) -> Window<'a> {
        let runs = &self.history.runs;
        let writers = self.commits_to(table).map(|commit| commit.run);
        let (whole, until): (BTreeSet<_>, _) = match &call.request {
            Request::Travel { run, .. } => ([runs[run].id].into(), runs[run].done_by()),
            Request::Hinted(_) => {
                (writers.filter(|run| runs[run].done_by() < call.begin).collect(), call.end)
            }
            _ => return Window { from: call.begin, until: call.end, whole: BTreeSet::new() },
        };
        let own = self.commits_to(table).filter(|commit| whole.contains(commit.run));
        let from = own.map(|commit| commit.after).max().unwrap_or_default();
        Window { from, until: until.min(call.end), whole }
    }

    /// A run that is done and changed its table has one, until retention after the next change.
    fn must_have_a_tag(&self, call: &Call, table: &'a str, run: &RunId) -> bool {
        let Window { from, .. } = self.window(call, table);
        let may_have_ended_it = |it: &Commit<'_>| {
            let expiry = it.after.max(from).saturating_add(self.history.record.retention);
            it.run != run && it.by > from && expiry < call.end
        };
        self.history.runs[run].done_by() < call.begin
            && self.commits_to(table).any(|commit| commit.run == run)
            && !self.commits_to(table).any(may_have_ended_it)
    }

    fn explain(&self, call: &Call, table: &'a str) -> Result<Explanation, Broken> {
        let (version, last) = match &call.answer {
            Answer::Rows { version, bundles, .. } => (*version, bundles.keys().last()),
            Answer::Holders { version, bundles, .. } => (Some(*version), bundles.keys().last()),
            _ => return Err([(Promise::Contract, "it has no answer".into())].into()),
        };
        if let Some(last) = last.filter(|last| **last >= self.history.record.source.bundles) {
            return Err([(Promise::ExactRows, format!("it has bundle {last}"))].into());
        }
        let Window { from, until, whole } = self.window(call, table);
        let (mut explanation, mut fewest, mut most, mut total) = (Vec::new(), 0, 0, 0);
        let mut broken = Broken::new();
        for bundle in 0..self.history.record.source.bundles {
            let commits = self.commits.get(&(table, bundle)).map_or(&[][..], Vec::as_slice);
            let is_due = |it: &Commit<'_>| it.by < from || whole.contains(it.run);
            let known = commits.iter().rposition(is_due).map_or(0, |at| at + 1);
            let possible = commits.iter().take_while(|it| it.after < until).count();
            let fits = |count: &usize| self.shows(call, bundle, &commits[..*count]);
            let (Some(low), Some(high)) =
                ((known..=possible).find(fits), (known..=possible).rfind(fits))
            else {
                let promise = match (0..=commits.len()).find(fits) {
                    Some(_) if !whole.is_empty() => Promise::Snapshots,
                    Some(_) if self.history.is_settled(call) => Promise::NothingLost,
                    Some(_) => Promise::FreshReads,
                    None => Promise::ExactRows,
                };
                let runs: Vec<_> = commits.iter().map(|commit| commit.run.as_str()).collect();
                let seen = match &call.answer {
                    Answer::Holders { bundles, .. } => format!("{:?}", bundles.get(&bundle)),
                    Answer::Rows { bundles, .. } => format!("{:?}", bundles.get(&bundle)),
                    _ => String::new(),
                };
                let why =
                    format!("{table}[{bundle}] is {seen}, after {known} to {possible} of {runs:?}");
                broken.entry(promise).or_insert(why);
                continue;
            };
            explanation.push((bundle, low));
            (fewest, most) = (fewest + low as u64, most + high as u64);
            total += self
                .history
                .author(&commits[..low])
                .map_or(0, |run| self.outputs[&(run, bundle)].rows);
        }
        if !broken.is_empty() {
            return Err(broken);
        }
        if let Answer::Holders { rows, .. } = call.answer
            && rows != total
        {
            return Err([(Promise::Contract, format!("it counts {rows} rows, not {total}"))].into());
        }
        let widener = self.history.accepted().find(
            |(run, _)| matches!(run.work, Work::Function(it) if it.widens && it.table == table),
        );
        let undos = self.history.accepted().filter(|(run, last)| {
            run.work.is_undo()
                && self.history.table_of(run.id) == table
                && run.submitted_at() < until
                && widener.is_some_and(|(_, its)| its.seq < last.seq)
        });
        // No column can go while the run that added it stands.
        let undoes_widener = |(run, _): &(&Run<'_>, _)| match run.work {
            Work::Rollback(undone) => widener.is_some_and(|(it, _)| it.id == undone),
            _ => true,
        };
        let undos: Vec<_> = undos.collect();
        if undos.iter().any(undoes_widener) {
            most += undos.len() as u64;
        }
        // Each swap adds one to the version, as does an undo that takes columns back. So this finds
        // a mix of versions, and a change that was made twice.
        match version.filter(|version| !(fewest..=most).contains(version)) {
            Some(version) => {
                let why = format!("version {version} shows {fewest} to {most} changes");
                Err([(Promise::FreshReads, why)].into())
            }
            None => Ok(explanation),
        }
    }

    /// Whether a read shows a bundle as these commits leave it.
    fn shows(&self, call: &Call, bundle: u64, commits: &[Commit<'a>]) -> bool {
        let author = self.history.author(commits);
        match &call.answer {
            Answer::Holders { bundles, .. } => {
                let holder = bundles.get(&bundle);
                let last = commits.iter().map(|it| it.run).rfind(|it| !self.history.is_repair(it));
                holder == author || holder.is_some() && holder == last
            }
            Answer::Rows { bundles, .. } => {
                let label = |run| self.history.origin(run).id.as_str();
                let made = author.map(|run| (label(run), self.outputs[&(run, bundle)]));
                let parts = bundles.get(&bundle).into_iter().flatten();
                parts.map(|part| (&*part.run, part.content)).eq(made.filter(|(_, it)| it.rows > 0))
            }
            _ => false,
        }
    }
}
