//! `diff`.

use std::time::Duration;

use rebundle_model::api::diff::{Change, Compare, Diff, Sample};
use rebundle_model::list_ranges;

use super::follow::Progress;
use super::submit::{SAMPLE_WIDTH, new_id};
use crate::exit::unless_interrupted;
use crate::global::Global;
use crate::output::{self, number};

#[derive(clap::Args)]
#[command(
    override_usage = "rebundle diff [OPTIONS] <RUN>\n       rebundle diff [OPTIONS] <OLD> <NEW>",
    after_help = "\
Examples:
  rebundle diff fix-swaps
  rebundle diff swaps swaps_trial"
)]
pub struct DiffArgs {
    /// A run or, before a second table, the table with the old rows
    #[arg(value_name = "RUN|OLD")]
    first: String,
    /// The table with the new rows
    new: Option<rebundle_model::TableName>,
}

pub async fn diff(global: &Global, DiffArgs { first, new }: DiffArgs) -> anyhow::Result<()> {
    let compare = match new {
        Some(new) => Compare::Tables { old: first.parse()?, new },
        None => Compare::Run(first.parse()?),
    };
    let (client, id) = (global.client()?, new_id("diff"));
    let follow = async {
        let mut diff = client.diff(&id, &compare, Duration::ZERO).await?;
        let mut progress = Progress::new(diff.bundles);
        while !diff.done {
            diff = client.diff(&id, &compare, Duration::from_millis(progress.refresh_ms())).await?;
            if !diff.done {
                let changed = format!("{} changed", number(diff.bundles_changed));
                progress.show(diff.bundles - diff.bundles_pending, changed);
            }
        }
        Ok(diff)
    };
    global.show(&unless_interrupted(follow).await?, describe)
}

fn describe(diff: &Diff) -> String {
    let (changed, all) = (number(diff.bundles_changed), number(diff.bundles));
    let mut facts = vec![
        ("bundles changed", format!("{changed} of {all}")),
        ("blocks", list_ranges(diff.blocks.ranges())),
        ("rows removed", number(diff.rows_removed)),
        ("rows added", number(diff.rows_added)),
    ];
    let columns = [
        ("columns changed", &diff.columns_changed),
        ("columns added", &diff.columns_added),
        ("columns removed", &diff.columns_removed),
        ("columns retyped", &diff.columns_retyped),
    ];
    facts.extend(columns.iter().filter(|it| !it.1.is_empty()).map(|it| (it.0, it.1.join(", "))));
    if diff.samples.is_empty() {
        return output::fields(facts);
    }
    let line = |Sample { change, row, .. }: &Sample| {
        let sign = if *change == Change::Added { "+" } else { "-" };
        let cell = |name| {
            let value = row.get(name).and_then(Option::as_deref).unwrap_or("null");
            console::truncate_str(value, SAMPLE_WIDTH, "…").into_owned()
        };
        [sign.to_owned()].into_iter().chain(diff.columns.iter().map(cell)).collect::<Vec<_>>()
    };
    let heading = [""].into_iter().chain(diff.columns.iter().map(String::as_str));
    format!(
        "{}\n\n{}",
        output::fields(facts),
        output::table(heading, diff.samples.iter().map(line))
    )
}
