//! `verify` names exactly the bundles that were damaged, and its commands repair them all.
//!
//! One client damages, verifies and repairs a table in turn, so each `verify` has one right answer.
//! What a redo covers is judged with the runs, and what it writes with the reads.

use std::collections::BTreeMap;

use rebundle_model::RunId;
use rebundle_model::api::runs::BundleState;

use super::{Found, History, at, bundles_in, require};
use crate::record::{Answer, Request, Time, Work};

pub(super) fn check(history: &History<'_>, found: &mut Found) {
    for call in &history.record.calls {
        match (&call.request, &call.answer) {
            (Request::Verify(table), Answer::Damaged(named)) => {
                let right = damage(history, table, call.begin);
                let fits = *named == right;
                require!(found, Repairs, fits, "{} names {named:?}, not {right:?}", at(call));
            }
            (Request::Damage { table, job }, _) => {
                let is_left = damage(history, table, Time::MAX).contains_key(&job.bundle.0);
                require!(found, Repairs, !is_left, "no command of `verify` repaired {job}");
            }
            _ => {}
        }
    }
}

/// The bundles of a table that are damaged at some time, each with the run that made its rows.
pub(super) fn damage(history: &History<'_>, table: &str, time: Time) -> BTreeMap<u64, RunId> {
    let is_repaired = |bundle: u64, damaged_at: Time| {
        let mut redos = history.runs.values().filter(|run| matches!(run.work, Work::Redo { .. }));
        redos.any(|run| {
            let mut written =
                run.last().into_iter().flat_map(|it| bundles_in(it, BundleState::Committed));
            history.table_of(run.id) == table
                && damaged_at < run.submitted_at()
                && run.done_by() < time
                && written.any(|it| it == bundle)
        })
    };
    let earlier = history.record.calls.iter().take_while(|call| call.end <= time);
    let unrepaired = earlier.filter_map(|call| match &call.request {
        Request::Damage { table: it, job } if it == table => {
            let maker = match history.runs.get(&job.run).map(|run| run.work) {
                Some(Work::Redo { earlier, .. }) => earlier,
                _ => &job.run,
            };
            (!is_repaired(job.bundle.0, call.begin)).then(|| (job.bundle.0, maker.clone()))
        }
        _ => None,
    });
    unrepaired.collect()
}
