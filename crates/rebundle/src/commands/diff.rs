//! What `run --diff` prints.

use rebundle_model::api::runs::{RunState, RunStatus};
use rebundle_model::diff::{Diff, Samples};
use rebundle_model::worker_link::Failure;

use super::follow::describe_errors;
use super::submit::sample_cell;
use crate::exit::{Code, Exit};
use crate::output::{self, counted, note, number};

pub fn describe(status: &RunStatus, diff: &Diff) -> String {
    let Diff { samples: Samples { added, removed }, .. } = diff;
    let bundles = status.counts.total + status.orphaned.map_or(0, |it| it.bundles);
    let changed = format!("{} of {}", number(diff.bundles_changed), number(bundles));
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

/// For a diff that has ended.
pub fn conclude(status: &RunStatus) -> Result<(), Exit> {
    let RunStatus { run, table, state, .. } = status;
    if *state == RunState::Done {
        note(format_args!("`{table}` is as it was"));
        return Ok(());
    }
    let ending = if *state == RunState::Cancelled { "was cancelled" } else { "failed" };
    let message =
        format!("diff {run} {ending}, so its counts are partial{}", describe_errors(status));
    Err(Exit::new(Code::Failed, message, format!("`{table}` is as it was; start another diff")))
}
