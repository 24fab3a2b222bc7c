//! Whether the control plane keeps its pace through a hundred large runs, while replies are lost.

use std::time::{Duration, Instant};

use itertools::Itertools;
use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::RunStatus;

use super::history::stored_state;
use super::slot::has_rows;
use super::workers::Workers;
use super::{FUNCTION, check, start};
use crate::report::{at_least, at_most, figure, heading, number};
use crate::rig::{Usage, shell};
use crate::takeover::{committed, runs};

const LOST_REPLIES: &str = "faults --drop-reply 0.02 --delay-reply 0.02 --duplicate-reply 0.02";
const REPORT_EVERY: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 100)]
    runs: u64,
    /// In each run
    #[arg(long, default_value_t = 144_000)]
    bundles: u64,
    /// The runs take these in turn, so the later ones are reruns
    #[arg(long, default_value_t = 25)]
    tables: u64,
    #[arg(long, default_value_t = 800)]
    workers: u32,
    /// The bundles a second that the workers would finish if they never waited
    #[arg(long, default_value_t = 16_000.0)]
    offered: f64,
    /// Only one bundle in this many has rows. Millions of staged objects would fill a tmpfs
    #[arg(long, default_value_t = 10)]
    rows_in_every: u64,
    /// Stop measuring after this long
    #[arg(long, default_value = "40m", value_parser = humantime::parse_duration)]
    limit: Duration,
}

pub fn run(args: &Args, seed: u64) {
    let &Args { runs: count, bundles, tables, workers, offered, rows_in_every, limit } = args;
    let rig = start(shell(), bundles, seed);
    rig.write("function.sql", FUNCTION);
    for run in 0..count {
        rig.ok(&format!("run function.sql --into table{} --id run{run} --detach", run % tables));
    }
    rig.ok(&format!("{LOST_REPLIES} --seed {seed}"));
    heading(format_args!(
        "{count} runs of {bundles} bundles into {tables} tables, with lost replies; {workers} \
         SIMULATED workers offering {offered} bundles/s; seed {seed}"
    ));
    let nodes = [Role::Scheduler, Role::Catalog, Role::Store].map(|role| (role, rig.active(role)));
    let cpu_before = nodes.map(|(_, pid)| Usage::of(pid).cpu_seconds);
    let (began, workers) = (Instant::now(), Workers::start(&rig, workers, offered, rows_in_every));
    let (mut settled, mut reported) = (0, (0, began));
    while settled < count * bundles && began.elapsed() < limit {
        std::thread::sleep(Duration::from_millis(500));
        settled = committed(&rig);
        if reported.1.elapsed() >= REPORT_EVERY {
            let rate = (settled - reported.0) as f64 / reported.1.elapsed().as_secs_f64();
            figure(&format!("a second, up to {settled}"), number(rate));
            reported = (settled, Instant::now());
        }
    }
    let seconds = began.elapsed().as_secs_f64();
    drop(workers);
    figure("bundles settled", format_args!("{settled} of {} in {seconds:.1} s", count * bundles));
    at_least("bundles settled a second", settled as f64 / seconds, 10_000.0);
    for ((role, pid), before) in nodes.into_iter().zip(cpu_before) {
        let used = Usage::of(pid);
        let each = (used.cpu_seconds - before) * 1e6 / settled as f64;
        figure(&format!("{role}: CPU for each, microseconds"), number(each));
        if role != Role::Store {
            at_most(&format!("{role}'s peak, MiB"), used.peak_resident_mib, 4096.0);
        }
    }
    let busy = rig.metric(Role::Catalog, "rebundle_catalog_busy_seconds_total");
    figure("busy share of the catalog's loop", number(busy / seconds));
    figure("stored state, garbage included", stored_state(&rig));

    // What was sealed has to settle, or a table would change under its check.
    while runs(&rig).iter().any(|run| run.counts.committing + run.counts.unresolved > 0) {
        std::thread::sleep(Duration::from_millis(500));
    }
    let started = runs(&rig).into_iter().filter(|run| run.counts.committed > 0);
    let newest = started.into_grouping_map_by(|run| run.table.clone()).max_by_key(|_, run| run.seq);
    let right = |run: &RunStatus| check(&rig, run.run.as_str(), |it| has_rows(it, rows_in_every));
    figure(
        "bundles of each table's last run found right",
        newest.values().map(right).sum::<usize>(),
    );
}
