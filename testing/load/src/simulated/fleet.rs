//! The control plane at the users' largest scale: steady, and then through two takeovers.

use std::time::{Duration, Instant};

use rebundle_model::api::nodes::Role;
use rebundle_testkit::eventually;

use super::workers::Workers;
use super::{FUNCTION, check, start};
use crate::report::{at_least, at_most, figure, heading, number, percentile};
use crate::rig::{Rig, Usage, shell};
use crate::takeover::{committed, runs, take_over};

const ACTIVE_RUNS: usize = 12;
const STATUS_EVERY: Duration = Duration::from_millis(20);
const EXPIRED: &str = "rebundle_scheduler_rare_paths_total{path=\"worker_expired\"}";
/// Longer than a lease, so that any expiry that a takeover causes has happened.
const AFTER_TAKEOVER: Duration = Duration::from_secs(12);

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 10_000)]
    workers: u32,
    /// The bundles a second that the workers would finish if they never waited
    #[arg(long, default_value_t = 5500.0)]
    offered: f64,
    /// In each run
    #[arg(long, default_value_t = 42_000)]
    bundles: u64,
    /// Runs that wait behind the twelve
    #[arg(long, default_value_t = 100)]
    queued: usize,
    /// How long to measure before the takeovers
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    steady: Duration,
    /// Let the twelve share their tasks. Otherwise every bundle of every run needs its own lease
    #[arg(long)]
    share_scans: bool,
}

pub fn run(args: &Args, seed: u64) {
    let shell = shell().env("REBUNDLE_SCHEDULER__SHARE_SCANS", args.share_scans.to_string());
    let rig = start(shell, args.bundles, seed);
    let analysts: Vec<_> = (0..ACTIVE_RUNS).map(|n| rig.add_analyst(&format!("user{n}"))).collect();
    for run in 0..ACTIVE_RUNS + args.queued {
        rig.submit(&format!("run{run}"), FUNCTION, &analysts[run % ACTIVE_RUNS]);
    }
    let workers = Workers::start(&rig, args.workers, args.offered, 1);
    // By then every worker has started, and their tasks no longer end in step.
    let warm = 2 * u64::from(args.workers) * if args.share_scans { 6 } else { 1 };
    eventually("it is warm", || Some(committed(&rig)).filter(|n| *n >= warm).ok_or(()));

    steady(&rig, &workers, args);
    for role in [Role::Scheduler, Role::Catalog] {
        takeover(&rig, role, args);
    }
    drop(workers);
    let started = runs(&rig).into_iter().filter(|run| run.counts.committed > 0);
    let checked = started.map(|run| check(&rig, run.run.as_str(), |_| true));
    figure("committed bundles found right", checked.sum::<usize>());
}

fn steady(rig: &Rig, workers: &Workers, args: &Args) {
    let nodes = [Role::Scheduler, Role::Catalog, Role::Store].map(|role| (role, rig.active(role)));
    let usage = || nodes.map(|(_, pid)| Usage::of(pid));
    let workers_cpu = || workers.pids().map(|pid| Usage::of(pid).cpu_seconds).sum::<f64>();
    let (usage_before, workers_before) = (usage(), workers_cpu());
    let (committed_before, began) = (committed(rig), Instant::now());
    workers.take_lease_ms();
    let mut status_ms = Vec::new();
    while began.elapsed() < args.steady {
        let (run, asked) = (rand::random_range(0..ACTIVE_RUNS + args.queued), Instant::now());
        rig.look(&format!("run{run}"), Duration::ZERO);
        let took = asked.elapsed();
        // A stall counts for every question that would have been asked during it.
        let waits = std::iter::successors(Some(took), |wait| wait.checked_sub(STATUS_EVERY));
        status_ms.extend(waits.map(|wait| wait.as_secs_f64() * 1000.0));
        std::thread::sleep(STATUS_EVERY.saturating_sub(took));
    }
    let mut lease_ms = workers.take_lease_ms();
    let (settled, seconds) = (committed(rig) - committed_before, began.elapsed().as_secs_f64());

    let &Args { workers: count, offered, bundles, queued, .. } = args;
    heading(format_args!(
        "{count} SIMULATED workers offering {offered} bundles/s; \
         {ACTIVE_RUNS} + {queued} runs of {bundles}"
    ));
    at_least("bundles settled a second", settled as f64 / seconds, 5000.0);
    for (what, ms, target) in [("lease", &mut lease_ms, 50.0), ("status", &mut status_ms, 200.0)] {
        let [median, longest] = [0.5, 1.0].map(|share| number(percentile(ms, share)));
        figure(&format!("{what}, median and longest, ms"), format_args!("{median}, {longest}"));
        at_most(&format!("{what}, p99 of {}, ms", ms.len()), percentile(ms, 0.99), target);
    }
    for (((role, _), before), after) in nodes.iter().zip(usage_before).zip(usage()) {
        let cores = (after.cpu_seconds - before.cpu_seconds) / seconds;
        let used = format_args!("{}, {}", number(cores), number(after.peak_resident_mib));
        figure(&format!("{role}: cores, peak MiB"), used);
    }
    figure("simulated workers: cores", number((workers_cpu() - workers_before) / seconds));
    at_most("workers expired", rig.metric(Role::Scheduler, EXPIRED), 0.0);
}

fn takeover(rig: &Rig, role: Role, args: &Args) {
    heading(format_args!("The active {role} is killed under that load"));
    let redone_ms = || runs(rig).iter().map(|run| run.work.redone_ms).sum::<u64>();
    let redone_before = redone_ms();
    at_most("commits resume after, s", take_over(rig, role), 10.0);
    let (committed_before, began) = (committed(rig), Instant::now());
    std::thread::sleep(AFTER_TAKEOVER);
    let rate = (committed(rig) - committed_before) as f64 / began.elapsed().as_secs_f64();
    figure("bundles settled a second, just after", number(rate));
    at_least("workers", rig.metric(Role::Scheduler, "rebundle_workers"), args.workers.into());
    at_most("workers expired", rig.metric(Role::Scheduler, EXPIRED), 0.0);
    // A lease that was given away too early shows as a holding or a result that nobody wants.
    let rare = |path| {
        let sample = format!("rebundle_scheduler_rare_paths_total{{path=\"{path}\"}}");
        rig.metric(Role::Scheduler, &sample)
    };
    let unwanted = ["stale_holding_revoked", "loser_revoked", "overlap_ignored"].map(rare);
    at_most("attempts revoked or ignored", unwanted.iter().sum(), 0.0);
    figure("slot time redone, s", number(redone_ms().saturating_sub(redone_before) as f64 / 1e3));
    let peak = Usage::of(rig.active(Role::Scheduler)).peak_resident_mib;
    at_most("scheduler's peak, MiB", peak, 2048.0);
}
