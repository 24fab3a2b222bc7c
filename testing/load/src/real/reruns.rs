//! How fast twelve reruns replace tables that exist, through a distant store, and what that costs
//! another user.
//!
//! Each table is first written by a decoder that loses every seventh block. So its rerun changes most
//! of its bundles with rows, and the final check fails if any of those kept its old ones.
//!
//! It speaks to the cluster through the binary's own commands, so that any release can be measured.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use rebundle_corvid::{Chain, DOZEN, Digest, ERC20_TRANSFERS};
use rebundle_model::api::nodes::{NodeStatus, Role};
use rebundle_model::api::runs::RunStatus;
use rebundle_testkit::{STANDARD_FAULTS, Shell};

use crate::report::{at_least, at_most, figure, heading, number, percentile};
use crate::rig::{Rig, Usage, first_bundles, shell, time};

const SMALL_BUNDLES: u64 = 20;
/// The other user's first run comes while the reruns are starting.
const FIRST_SMALL_RUN_AFTER: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// In each table
    #[arg(long, default_value_t = 42_000, value_parser = clap::value_parser!(u64).range(SMALL_BUNDLES..))]
    bundles: u64,
    #[arg(long, default_value_t = 8)]
    workers: u32,
    /// Of each worker. A slot mostly waits for the store, so there may be more than cores
    #[arg(long, default_value_t = 8)]
    slots: u32,
    /// The `rebundle` to measure [default: the one beside this program]
    #[arg(long, value_parser = |path: &str| std::fs::canonicalize(path))]
    binary: Option<PathBuf>,
    /// The options of `up` that make the store distant
    #[arg(long, default_value = "--store-delay 25ms", allow_hyphen_values = true)]
    store: String,
    /// Stop measuring after this long. The runs are then cancelled, and each bundle must be wholly old or new
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    limit: Duration,
    /// Between the other user's runs, each of which takes some of the catalog's 350 requests a minute
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pause: Duration,
}

/// One rerun as its analyst saw it, in seconds from the start. The limit cuts each short.
struct Seen {
    accepted: f64,
    first_commit: f64,
    ended: f64,
    settled: u64,
}

pub fn run(args: &Args, seed: u64) {
    let &Args { bundles, workers, slots, limit, pause, .. } = args;
    let chain = Chain { seed, bundles, mean_rows: 60, ..Chain::default() };
    let shell = args.binary.as_ref().map_or_else(shell, Shell::with_binary);
    let mut rig = Rig::start(shell, &format!("--workers {workers} --slots {slots}"), chain);
    let reruns = DOZEN.map(|decoder| {
        let (table, analyst) = (decoder.name, rig.add_analyst(decoder.name));
        let faulty = format!("SELECT * FROM ({}\n) WHERE block_number % 7 <> 0", decoder.sql);
        rig.submit(table, &faulty, &analyst);
        rig.write(&format!("{table}.sql"), decoder.sql);
        let run = format!("{table}_again");
        (format!("run {table}.sql --into {table} --id {run} --detach {analyst}"), run)
    });
    DOZEN.iter().for_each(|decoder| wait(&rig, decoder.name, None));
    rig.write("small.sql", ERC20_TRANSFERS.sql);
    let newcomer = format!("{} {}", rig.add_analyst("newcomer"), first_bundles(SMALL_BUNDLES));
    let small_run = |count: usize| {
        let run = format!("small_{count}");
        (format!("run small.sql --into {run} --id {run} {newcomer}"), run)
    };

    rig.cluster.kill();
    rig.cluster.up(&args.store);
    rig.ok(&format!("{STANDARD_FAULTS} --seed {seed}"));
    let idle = time(&rig, &small_run(0).0, None);
    let (began, is_over) = (Instant::now(), AtomicBool::new(false));
    let (seen, mut waits) = thread::scope(|scope| {
        let (rig, deadline) = (&rig, began + limit);
        let other_user = scope.spawn({
            let (is_over, mut waits) = (&is_over, Vec::new());
            move || {
                thread::sleep(FIRST_SMALL_RUN_AFTER);
                while !is_over.load(Ordering::Relaxed) {
                    waits.push(time(rig, &small_run(waits.len() + 1).0, Some(deadline)));
                    thread::sleep(pause);
                }
                waits
            }
        });
        let analysts = (reruns.each_ref())
            .map(|(submit, run)| scope.spawn(move || follow(rig, submit, run, began, deadline)));
        let seen = analysts.map(thread::ScopedJoinHandle::join);
        is_over.store(true, Ordering::Relaxed);
        (seen.map(|it| it.expect("the rerun goes well")), other_user.join().expect("so do these"))
    });
    let nodes: Vec<NodeStatus> = rig.json("nodes");
    let active = [Role::Catalog, Role::Scheduler]
        .map(|role| nodes.iter().find(|it| it.role == role && it.active).expect("one is active"));
    let [catalog, scheduler] = active.map(|node| Usage::of(node.pid));

    rig.cluster.kill();
    rig.cluster.up("");
    let small = Chain { bundles: SMALL_BUNDLES, ..rig.chain.clone() }.expected(&ERC20_TRANSFERS);
    let before = rig.chain.expected_in(&DOZEN, |block| block % 7 != 0);
    let after = rig.chain.expected_of_each(&DOZEN);
    let stop_and_check = |index: usize| {
        let (submit, run) = &reruns[index];
        // The limit may have cut its submit short.
        rig.ok(submit);
        stop(&rig, run);
        rig.check_rerun(run, &before[index], &after[index], Digest::eq)
    };
    let rows: u64 = thread::scope(|scope| {
        let checks = (0..DOZEN.len()).map(|index| scope.spawn(move || stop_and_check(index)));
        Vec::from_iter(checks).into_iter().map(|it| it.join().expect("its rows are right")).sum()
    });
    for (submit, run) in (0..=waits.len()).map(small_run) {
        rig.ok(&submit);
        rig.check_with(&run, &small, Digest::eq);
    }

    let worst = |seconds: fn(&Seen) -> f64| seen.iter().map(seconds).fold(0.0, f64::max);
    let (settled, seconds) = (seen.iter().map(|it| it.settled).sum::<u64>(), worst(|it| it.ended));
    heading(format_args!(
        "Twelve reruns of {bundles} small bundles on {} slots, `{}`, standard faults; \
         seed {seed}",
        workers * slots,
        args.store
    ));
    figure("rows found right", rows);
    figure("bundles settled", format_args!("{settled} of {} in {seconds:.1} s", 12 * bundles));
    for (role, usage) in [("catalog", catalog), ("scheduler", scheduler)] {
        let (cpu, peak) = (number(usage.cpu_seconds), number(usage.peak_resident_mib));
        figure(&format!("{role}: CPU, s; peak, MiB"), format_args!("{cpu}; {peak}"));
    }
    figure("another user's runs", waits.len());
    figure("one of those on the idle cluster, s", number(idle));
    figure("their median, s", number(percentile(&mut waits, 0.5)));
    at_least("bundles settled a second", settled as f64 / seconds, 2600.0);
    at_most("slowest submit, s", worst(|it| it.accepted), 3.0);
    figure("time to the first commit, slowest run, s", number(worst(|it| it.first_commit)));
    at_most("another user's 20 bundles, worst, s", percentile(&mut waits, 1.0), 5.0);
}

fn wait(rig: &Rig, run: &str, deadline: Option<Instant>) {
    time(rig, &format!("wait {run}"), deadline);
}

fn stop(rig: &Rig, run: &str) {
    let status = || rig.json::<RunStatus>(&format!("status {run}"));
    if !status().state.has_ended() {
        rig.ok(&format!("cancel {run}"));
    }
    while !status().state.has_ended() {
        thread::sleep(LOOK_EVERY);
    }
    assert_eq!(status().counts.failed, 0, "{run}");
}

fn follow(rig: &Rig, submit: &str, run: &str, began: Instant, deadline: Instant) -> Seen {
    let now = || began.elapsed().as_secs_f64();
    let committed = || rig.json::<RunStatus>(&format!("status {run}")).counts.committed;
    time(rig, submit, Some(deadline));
    let accepted = now();
    if Instant::now() >= deadline {
        return Seen { accepted, first_commit: accepted, ended: accepted, settled: 0 };
    }
    while Instant::now() < deadline && committed() == 0 {
        thread::sleep(LOOK_EVERY);
    }
    let first_commit = now();
    wait(rig, run, Some(deadline));
    Seen { accepted, first_commit, ended: now(), settled: committed() }
}
