//! What `run --diff` prints.

use rebundle_model::api::runs::RunStatus;
use rebundle_model::diff::{Diff, Samples};
use rebundle_model::worker_link::Failure;

use super::submit::sample_cell;
use crate::output::{self, counted, number};

pub fn describe(status: &RunStatus, diff: &Diff) -> String {
    let Diff { samples: Samples { added, removed }, .. } = diff;
    let changed = format!("{} of {}", number(diff.bundles_changed), number(status.counts.total));
    let mut facts = vec![
        ("rows added", number(diff.added)),
        ("rows removed", number(diff.removed)),
        ("bundles changed", changed),
    ];
    if let Some(Failure { cause, detail }) = &diff.failed_check {
        let failing = counted(diff.bundles_failing_checks, "bundle");
        facts.push(("would fail", format!("{failing}: {cause}")));
        facts.extend(detail.clone().map(|row| ("", row)));
    }
    let mut sections = vec![output::fields(facts)];
    let rows = removed.0.iter().map(|row| ("-", row)).chain(added.0.iter().map(|row| ("+", row)));
    if let Some((_, first)) = rows.clone().next() {
        let heading = [""].into_iter().chain(first.keys().map(String::as_str));
        let cells =
            rows.map(|(sign, row)| [sign.into()].into_iter().chain(row.values().map(sample_cell)));
        sections.push(output::table(heading, cells));
    }
    sections.join("\n\n")
}
