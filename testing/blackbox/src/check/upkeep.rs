//! Lookups, `stale`, `refresh` and `diff`, against a model of each pipeline.
//!
//! One client takes a pipeline's steps in turn, and repeats each until it has an outcome. So every
//! answer has only one right value, and a late copy of a request may change none.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::RunId;
use rebundle_model::api::diff::{Change, Diff, SAMPLES};
use rebundle_model::api::runs::{RunState, RunStatus};
use rebundle_model::api::stale::Cause;

use super::{Found, History, Promise, at, require};
use crate::record::{
    Answer, Call, Content, DONE, INTERRUPTED, INVALID, NOT_DONE, OVERLOADED, Request, Time, UNKNOWN,
};
use crate::source::Row;
use crate::upkeep::{
    FULL_QUEUE, File, Formula, PRICED, Rates, Refreshed, SUMS, Step, TRADES, Table, is_kept_up,
};

/// What a bundle of [`PRICED`] was made from.
struct Origin {
    file: File,
    rates: Rates,
    factor: i64,
}

/// The bundles that a run replaced, and what it put there.
struct Swap {
    since: Time,
    old: Table,
    new: Table,
}

#[derive(Default)]
struct Pipeline<'a> {
    files: BTreeMap<u64, File>,
    rates: Rates,
    /// Of the latest function of [`PRICED`].
    factor: i64,
    tables: BTreeMap<&'a str, Table>,
    origins: BTreeMap<u64, Origin>,
    /// The rows that each bundle of [`SUMS`] was made from.
    summed: Table,
    swaps: BTreeMap<&'a RunId, Swap>,
    /// Whether an earlier try of the current step may have acted.
    is_repeat: bool,
    /// Whether a refresh's submit may still be on its way.
    has_stragglers: bool,
}

pub(super) fn check(history: &History<'_>, found: &mut Found) {
    let mut pipelines = BTreeMap::<_, Pipeline<'_>>::new();
    let mut sent = BTreeSet::new();
    for call in &history.record.calls {
        if let Request::Upkeep { pipeline, step } = &call.request {
            pipelines.entry(pipeline).or_default().take(history, call, step, found);
            if let Step::Start { run, .. } = step {
                sent.insert(run);
            }
        }
    }
    let statuses = history.record.calls.iter().flat_map(Call::statuses);
    for RunStatus { run, errors, .. } in statuses.filter(|it| is_kept_up(&it.table)) {
        let is_known = sent.contains(run) || run.as_str().starts_with("refresh-");
        require!(found, WholeAdmission, is_known, "nobody sent {run}");
        require!(found, Recovery, errors.is_empty(), "a fault failed {run}: {errors:?}");
    }
}

impl<'a> Pipeline<'a> {
    fn take(&mut self, history: &History<'_>, call: &'a Call, step: &'a Step, found: &mut Found) {
        let shown = format!("{} of {step:?}", at(call));
        let is_done = call.code == DONE || self.has_acted_before(call, step);
        let fits = is_done || self.may_fail(history, call, step);
        require!(found, Contract, fits, "{shown} exited {}: {}", call.code, call.said);
        if !is_done {
            let is_open = matches!(call.code, UNKNOWN | INTERRUPTED);
            let is_refresh = matches!(step, Step::Refresh { .. });
            self.is_repeat |= (is_open || is_refresh && call.code == NOT_DONE)
                && !matches!(step, Step::DiffRun(_));
            self.has_stragglers |= is_open && is_refresh;
            return;
        }
        match (step, &call.answer) {
            (Step::ImportTrades { files, .. }, _) => {
                self.files.extend(files);
                let rows = files.iter().map(|(bundle, file)| (*bundle, file.rows(*bundle)));
                self.tables.entry(TRADES).or_default().extend(rows);
            }
            (Step::ImportRates { rates, .. }, _) => self.rates.extend(rates),
            (Step::Start { run, formula, into, bundles }, _) => {
                let bundles = bundles.clone().unwrap_or(0..self.files.len() as u64);
                let first_try = history.calls(
                    |it| matches!(it, Request::Upkeep { step: Step::Start { run: id, .. }, .. } if id == run),
                );
                let since = first_try.map(|it| it.begin).min().unwrap_or_default();
                let swap = self.run(*formula, into, bundles.collect(), since);
                self.swaps.insert(run, swap);
            }
            (Step::Finish(run), Answer::Runs(statuses)) => {
                let fits =
                    statuses.iter().all(|it| self.swaps.get(run).is_some_and(|swap| swap.is(it)));
                require!(found, ExactRows, fits, "{shown} gives {statuses:?}");
            }
            (Step::Stale(table), Answer::Stale(listed)) => {
                let listed =
                    listed.iter().flat_map(|it| it.blocks.bundles().map(|at| (at.0, it.cause)));
                let (listed, right): (Vec<_>, _) = (listed.collect(), self.stale(table));
                require!(found, Staleness, listed == right, "{shown} is {listed:?}, not {right:?}");
            }
            (Step::Refresh { lookups }, Answer::Refreshed(tables)) => {
                self.refresh(call, *lookups, tables, found);
            }
            (Step::DiffRun(run), Answer::Diff(diff)) => {
                let flaw = self
                    .swaps
                    .get(run)
                    .map_or(Some("no such run".into()), |it| flaw(diff, &it.old, &it.new));
                require!(found, Diffs, flaw.is_none(), "{shown}: {flaw:?} in {diff:?}");
            }
            (Step::DiffTables { old, new }, Answer::Diff(diff)) => {
                let mut before = self.table(old).clone();
                if old == TRADES {
                    // Each has a note, which makes it equal to no row of a target.
                    before.values_mut().flatten().for_each(|row| row.1 = !row.1);
                }
                let flaw = flaw(diff, &before, self.table(new));
                require!(found, Diffs, flaw.is_none(), "{shown}: {flaw:?} in {diff:?}");
            }
            (Step::Read(table), Answer::Rows { bundles, .. }) => {
                let read =
                    bundles.iter().flat_map(|(at, it)| it.iter().map(|it| (*at, it.content)));
                let with_rows = self.table(table).iter().filter(|(_, rows)| !rows.is_empty());
                let right = with_rows.map(|(at, rows)| (*at, Content::of(rows.clone())));
                let (read, right): (Vec<_>, Vec<_>) = (read.collect(), right.collect());
                require!(found, ExactRows, read == right, "{shown} is {read:?}, not {right:?}");
            }
            (Step::Discard(table), _) => drop(self.tables.remove(table.as_str())),
            (_, answer) => found.push(Promise::Contract, format!("{shown} gives {answer:?}")),
        }
        self.is_repeat = false;
    }

    /// These two are refused once they have been done.
    fn has_acted_before(&self, call: &Call, step: &Step) -> bool {
        let sign = match step {
            Step::ImportRates { appends: true, .. } => "in the lookup twice",
            Step::Discard(_) => "there is no table",
            _ => return false,
        };
        self.is_repeat && call.code == INVALID && call.said.contains(sign)
    }

    fn may_fail(&self, history: &History<'_>, call: &Call, step: &Step) -> bool {
        match (step, call.code) {
            // Whether the cluster had healed is judged with the other calls.
            (_, UNKNOWN)
            | (Step::Refresh { .. }, INTERRUPTED | OVERLOADED)
            | (Step::Start { .. } | Step::DiffRun(_) | Step::DiffTables { .. }, OVERLOADED) => true,
            (Step::Refresh { .. }, NOT_DONE) => match &call.answer {
                Answer::Refreshed(tables) => {
                    let errors: Vec<_> = tables.iter().flat_map(|it| &it.error).collect();
                    !errors.is_empty() && errors.iter().all(|it| it.contains(FULL_QUEUE))
                }
                _ => false,
            },
            (Step::Refresh { .. } | Step::Start { .. }, INVALID) => {
                self.has_stragglers && call.said.contains("`refresh-")
            }
            (Step::DiffRun(run), INVALID) => {
                let is_old = |swap: &Swap| call.end - swap.since >= history.record.retention;
                // They may expire before it begins, or while it reads them.
                let is_gone =
                    ["have expired", "it is gone"].iter().any(|it| call.said.contains(it));
                let is_its_own = call.said.contains(&format!("/{run}."));
                is_gone && !is_its_own && self.swaps.get(run).is_some_and(is_old)
            }
            _ => false,
        }
    }

    fn table(&self, name: &str) -> &Table {
        static NONE: Table = Table::new();
        self.tables.get(name).unwrap_or(&NONE)
    }

    fn run(&mut self, formula: Formula, into: &'a str, bundles: Vec<u64>, since: Time) -> Swap {
        let mut swap = Swap { since, old: Table::new(), new: Table::new() };
        for bundle in bundles {
            let source = if formula == Formula::Sums { PRICED } else { TRADES };
            let input = self.table(source).get(&bundle).cloned().unwrap_or_default();
            let rows = formula.apply(&input, &self.rates, self.table(SUMS));
            if let Formula::Priced(factor) = formula {
                let (file, rates) = (self.files[&bundle], self.rates.clone());
                self.origins.insert(bundle, Origin { file, rates, factor });
                self.factor = factor;
            } else if formula == Formula::Sums {
                self.summed.insert(bundle, input);
            }
            let old = self.tables.entry(into).or_default().insert(bundle, rows.clone());
            swap.old.insert(bundle, old.unwrap_or_default());
            swap.new.insert(bundle, rows);
        }
        swap
    }

    /// Each stale bundle, under the first of the manual's causes that holds.
    fn stale(&self, table: &str) -> Vec<(u64, Cause)> {
        let of_priced = |bundle: &u64| match self.origins.get(bundle) {
            None => Some(Cause::Missing),
            Some(it) if it.file != self.files[bundle] => Some(Cause::InputChanged),
            Some(it) if it.rates.iter().any(|(key, rate)| self.rates[key] != *rate) => {
                Some(Cause::LookupChanged)
            }
            Some(it) if it.factor != self.factor => Some(Cause::OlderFunction),
            Some(it) => (it.rates != self.rates).then_some(Cause::LookupGrown),
        };
        let of_sums = |bundle: &u64| match self.summed.get(bundle) {
            None => Some(Cause::Missing),
            Some(rows) => (*rows != self.table(PRICED)[bundle]).then_some(Cause::InputChanged),
        };
        let listed = |source, cause: &dyn Fn(&u64) -> Option<Cause>| {
            self.table(source).keys().filter_map(|at| Some((*at, cause(at)?))).collect()
        };
        if table == PRICED { listed(TRADES, &of_priced) } else { listed(PRICED, &of_sums) }
    }

    /// It redoes the stale bundles and no others. An earlier try may have done some of them.
    fn refresh(&mut self, call: &Call, lookups: bool, tables: &'a [Refreshed], found: &mut Found) {
        let names: Vec<_> = tables.iter().map(|it| it.table.name()).collect();
        let shown = at(call);
        require!(found, Refreshes, names == [TRADES, PRICED, SUMS], "{shown} went by {names:?}");
        for (table, formula) in [(PRICED, Formula::Priced(self.factor)), (SUMS, Formula::Sums)] {
            let stale = self.stale(table).into_iter();
            let due = stale.filter(|(_, cause)| lookups || *cause != Cause::LookupGrown);
            let due: Vec<_> = due.map(|(bundle, _)| bundle).collect();
            let swap = self.run(formula, table, due.clone(), call.begin);
            let run =
                tables.iter().find(|it| it.table.name() == table).and_then(|it| it.run.as_ref());
            let fits = match run {
                Some(run) if self.is_repeat => run.counts.total <= due.len() as u64,
                Some(run) => swap.is(run),
                None => self.is_repeat || due.is_empty(),
            };
            require!(found, Refreshes, fits, "{shown}: {due:?} of {table} were due, for {run:?}");
            self.swaps.extend(run.map(|it| (&it.run, swap)));
        }
    }
}

impl Swap {
    fn is(&self, status: &RunStatus) -> bool {
        let (bundles, rows) = (self.new.len() as u64, self.new.values().flatten().count() as u64);
        (status.state, status.counts.total, status.counts.committed, status.rows)
            == (RunState::Done, bundles, bundles, rows)
    }
}

/// The rows of `these` that `those` lack, with their bundles. Each repeat counts.
fn only_in(these: &Table, those: &Table) -> Vec<(u64, Row)> {
    let mut counts = BTreeMap::<_, usize>::new();
    these.iter().for_each(|(at, rows)| {
        rows.iter().for_each(|row| *counts.entry((*at, *row)).or_default() += 1)
    });
    for (at, rows) in those {
        for row in rows {
            counts.entry((*at, *row)).and_modify(|count| *count = count.saturating_sub(1));
        }
    }
    counts.into_iter().flat_map(|(row, count)| std::iter::repeat_n(row, count)).collect()
}

fn flaw(diff: &Diff, old: &Table, new: &Table) -> Option<String> {
    let (removed, added) = (only_in(old, new), only_in(new, old));
    let changed: BTreeSet<_> = removed.iter().chain(&added).map(|(bundle, _)| *bundle).collect();
    let counts = [changed.len(), removed.len(), added.len()].map(|count| count as u64);
    if counts != [diff.bundles_changed, diff.rows_removed, diff.rows_added] {
        return Some(format!("bundles, removed and added are {counts:?}"));
    } else if !diff.blocks.iter().map(|bundle| bundle.0).eq(changed.iter().copied()) {
        return Some(format!("the bundles are {changed:?}"));
    }
    [(Change::Removed, removed), (Change::Added, added)].into_iter().find_map(|(change, rows)| {
        let samples: Vec<_> = diff.samples.iter().filter(|it| it.change == change).collect();
        let first_blocks = rows.iter().take(SAMPLES).map(|(_, (block, _))| block.cast_unsigned());
        let are_rows = samples.iter().all(|sample| {
            let text = |column: &str| sample.row.get(column).and_then(Option::as_ref);
            let n = text("n").and_then(|n| n.parse::<i64>().ok());
            let n = n.map(|n| if text("note").is_some() { !n } else { n });
            rows.iter().any(|(_, row)| (row.0.cast_unsigned(), Some(row.1)) == (sample.block, n))
        });
        let fits = are_rows && samples.iter().map(|it| it.block).eq(first_blocks);
        (!fits).then(|| format!("the samples are not the first rows that were {change}"))
    })
}
