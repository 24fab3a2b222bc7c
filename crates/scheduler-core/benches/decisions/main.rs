//! Prints how good the scheduler's decisions are in virtual time, and what they cost in real time.
//!
//! `cargo bench -p rebundle-scheduler-core [-- hot|main|straggler|tail|sharing|small|pacing|lookups|scale]`

#[allow(dead_code, unused_imports, reason = "the tests use the rest")]
#[path = "../../tests/core/harness/mod.rs"]
mod harness;
mod main_job;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use harness::scenes::{self, Hot, SlowLookups, Straggler, dozen_names};
use harness::{Ask, World};
use rebundle_model::api::nodes::Faults;
use rebundle_model::plan::Splitting;
use rebundle_scheduler_core::{Config, Rare};

fn main() {
    let parts: [(&str, fn()); 9] = [
        ("hot", hot_bundles),
        ("main", main_job::print),
        ("straggler", stragglers),
        ("tail", tails),
        ("sharing", sharing),
        ("small", small_runs),
        ("pacing", pacing),
        ("lookups", slow_lookups),
        ("scale", scale),
    ];
    let chosen: Vec<_> = std::env::args().skip(1).filter(|word| !word.starts_with('-')).collect();
    for (name, part) in parts {
        if chosen.is_empty() || chosen.iter().any(|word| word == name) {
            part();
        }
    }
}

fn hot_bundles() {
    for (hot, first) in [(Hot::Size, 0), (Hot::Size, 594), (Hot::Cpu, 0), (Hot::Cpu, 594)] {
        let ratios = (10..15).map(|seed| scenes::hot_bundles(hot, first, Splitting::Rows, seed).0);
        println!("hot by {hot:?} from {first}: {:.2?} of the ideal", ratios.collect::<Vec<_>>());
    }
}

fn stragglers() {
    for cause in [Straggler::SlowStore, Straggler::Costly] {
        let runs: Vec<_> = (10..15).map(|seed| scenes::straggler(cause, seed)).collect();
        println!("one bundle late on 400 slots, {cause:?}: (ms, its attempts) {runs:?}");
    }
}

fn tails() {
    let runs: Vec<_> = (21..24).map(scenes::skewed_dozen).collect();
    println!("the dozen over skewed bundles: (ms, of which after the last result) {runs:?}");
    for is_one_slow in [false, true] {
        let runs: Vec<_> = (10..13).map(|seed| scenes::tail(is_one_slow, seed)).collect();
        println!("the dozen, a slow machine {is_one_slow}: (ms, the last 5%'s part) {runs:.2?}");
    }
}

fn sharing() {
    for share in [true, false] {
        let runs: Vec<_> = (10..15).map(|seed| scenes::dozen(share, 1500, seed)).collect();
        println!("the dozen, sharing {share}: (ms, bytes over one run's) {runs:.2?}");
    }
    for spread_ms in [0, 450, 1200] {
        let runs = (10..15).map(|seed| Faults { seed, ..Faults::STANDARD });
        let runs: Vec<_> = runs.map(|faults| scenes::quick_dozen(spread_ms, faults)).collect();
        println!("a quick dozen, submitted over {spread_ms} ms: {runs:.2?}");
    }
}

fn small_runs() {
    println!("20 bundles, idle: {} ms", scenes::small_run(None).0);
    let [(alone_ms, _), (beside_ms, world)] = [false, true].map(scenes::own_small_run);
    let small = world.status("small");
    println!(
        "20 bundles, beside their user's dozen: {:?}; the dozen {beside_ms} ms, and {alone_ms} alone",
        small.ended_at.unwrap() - small.submitted_at,
    );
    for splitting in [Splitting::Rows, Splitting::Blocks, Splitting::Never] {
        for users in [1, 12] {
            let (ms, _) = scenes::small_run(Some((splitting, users)));
            println!("20 bundles, beside {users} users' {splitting:?} runs: {ms} ms");
        }
    }
}

fn pacing() {
    let runs: Vec<_> = (21..24).map(|seed| saturated_catalog(8, seed)).collect();
    println!("beside small runs: (settled a second, their worst ms, longest unresolved) {runs:?}");
    let mut tails: Vec<_> = (0..40).map(scenes::last_commit).collect();
    tails.sort_unstable();
    println!("last result to done: median {} ms, worst {} ms", tails[20], tails[39]);
    for (limit, offered) in [
        (None, 8000),
        (Some(350), 8000),
        (Some(350), 1000),
        (Some(60), 8000),
        (Some(60), 200),
        (Some(15), 8000),
    ] {
        let faults = Faults { requests_per_minute: limit, seed: 10, ..Faults::STANDARD };
        let mut world = scenes::many_commits(faults, 8000, offered);
        dozen_names().for_each(|run| _ = world.finish(&run));
        let work = || dozen_names().map(|run| world.status(&run).work);
        let pressure = world.scheduler.pressure(world.clock());
        println!(
            "limit {limit:?}/min, {offered}/s offered: {}/s settled, {} of {} requests refused, \
             {} unresolved, for {:?} ms at most",
            12 * 8000 * 1000 / world.now,
            pressure.requests_refused,
            pressure.requests_sent,
            work().map(|work| work.ever_unresolved).sum::<u64>(),
            work().map(|work| work.longest_unresolved_ms).max(),
        );
    }
}

/// The dozen at the standard catalog's limit, while another user runs 20 bundles, waits 5 s, and so on.
/// Returns the bundles settled a second in this many `turns`, that user's worst time, and the longest
/// that a bundle was unresolved.
fn saturated_catalog(turns: u64, seed: u64) -> (u64, u64, u64) {
    let mut world =
        scenes::many_commits(Faults { seed, ..Faults::STANDARD }, 2500 * (turns + 1), 8000);
    world.lookup_ms = Box::new(|_, _| 400);
    world.write_ms = 75;
    let committed =
        |world: &World| dozen_names().map(|run| world.status(&run).counts.committed).sum::<u64>();
    world.pass(5000);
    let (start, before, mut worst) = (world.now, committed(&world), 0);
    for turn in 0..turns {
        let (run, began) = (format!("small-{turn}"), world.now);
        world.submit(Ask::new(&run).by("bo").only(0..20));
        while !world.status(&run).state.has_ended() {
            world.pass(20);
        }
        worst = worst.max(world.now - began);
        world.pass(5000);
    }
    let unresolved = dozen_names().map(|run| world.status(&run).work.longest_unresolved_ms);
    ((committed(&world) - before) * 1000 / (world.now - start), worst, unresolved.max().unwrap())
}

fn slow_lookups() {
    for cause in [SlowLookups::Tail, SlowLookups::Throughput] {
        for limit in [None, Some(350), Some(60)] {
            let faults = Faults { requests_per_minute: limit, seed: 10, ..Faults::STANDARD };
            let (per_second, world) = scenes::slow_lookups(cause, faults);
            let pressure = world.scheduler.pressure(world.clock());
            let unresolved = dozen_names().map(|run| world.status(&run).work.ever_unresolved);
            println!(
                "lookups slow by {cause:?}, limit {limit:?}/min: {per_second}/s settled, {} of {} \
                 requests refused, {} unresolved",
                pressure.requests_refused,
                pressure.requests_sent,
                unresolved.sum::<u64>(),
            );
        }
    }
}

#[allow(clippy::disallowed_methods, reason = "this measures real time")]
fn scale() {
    for share_scans in [true, false] {
        let config = Config { max_active: 12, share_scans, ..Config::default() };
        let rows = if share_scans { 400_000 } else { 150_000 };
        let mut world = World::new(config, 10_000, 1, scenes::uneven(42_000, rows, 1));
        let steps = Rc::new(RefCell::new(Vec::new()));
        let timed = Rc::clone(&steps);
        world.around_step = Box::new(move |step| {
            let start = Instant::now();
            step();
            timed.borrow_mut().push(start.elapsed());
        });
        let names = dozen_names().chain((0..100).map(|run| format!("waiting-{run}")));
        names.for_each(|run| _ = world.submit(Ask::new(&run)));
        let start = world.now;
        world.pass(50_000);
        let before = Instant::now();
        world.take_over(3000);
        let recovery = before.elapsed();
        dozen_names().for_each(|run| _ = world.finish(&run));
        let (seconds, steps) = ((world.now - start) as f64 / 1000.0, steps.take());
        println!(
            "10,000 workers, sharing {share_scans}: {:.0}/s settled, {:.0}% of a core, {} steps \
             over 50 ms, the longest {:.0?}; a takeover took {recovery:.1?} and expired {} workers",
            12.0 * 42_000.0 / seconds,
            steps.iter().sum::<Duration>().as_secs_f64() * 100.0 / seconds,
            steps.iter().filter(|step| step.as_millis() >= 50).count(),
            steps.iter().max().unwrap(),
            world.count(Rare::WorkerExpired),
        );
    }
}
