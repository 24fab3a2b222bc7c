//! A run without `--allow-shrink` is refused exactly if it would leave a tenth of the rows or less.
//!
//! Its table holds one run's rows, so both counts are known. The reads judge what the table holds.

use rebundle_model::RunId;
use rebundle_model::api::runs::RunState;

use super::{Found, History, at, require};
use crate::record::Work;

pub(super) fn check(history: &History<'_>, found: &mut Found) {
    for run in history.runs.values() {
        let counts = match run.work {
            Work::Function(function) => function.guards.as_ref().map(|filler| {
                let rows =
                    |of: &RunId| function.covered().map(|it| history.output(of, it).rows).sum();
                (rows(filler), rows(run.id))
            }),
            _ => None,
        };
        let left =
            counts.filter(|(before, after): &(u64, u64)| *before > 0 && after * 10 <= *before);
        let left = left.map(|(_, after)| after);
        let wrong = run.seen.iter().find(|(_, it)| {
            let is_counted = counts.is_none_or(|(before, _)| it.rows_before == Some(before));
            let sealed = it.counts.committing + it.counts.unresolved + it.counts.committed;
            let holds = match (left, it.rows_refused) {
                (None, refused) => refused.is_none(),
                (Some(_), None) => sealed == 0 && it.state != RunState::Failed,
                (Some(left), Some(refused)) => sealed == 0 && refused == left && !it.resumable,
            };
            // A run is released all at once.
            let is_guarded = counts.is_some();
            !is_counted || !holds || it.held_back > 0 && (!is_guarded || it.counts.committed > 0)
        });
        let wrong = wrong.map(|(call, it)| (at(call), it.counts, it.rows_before, it.rows_refused));
        let id = run.id;
        require!(found, Shrinking, wrong.is_none(), "{id}, with rows {counts:?}, shows {wrong:?}");
    }
}
