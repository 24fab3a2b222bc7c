//! Workloads that both the tests and the benchmark measure.

use rebundle_model::api::nodes::Faults;
use rebundle_model::plan::Splitting;
use rebundle_scheduler_core::Config;

use super::{Ask, ROW_BYTES, ROW_MS, World};

/// Sizes within a quarter of `rows`, in no order.
pub fn uneven(bundles: u64, rows: u64, seed: u64) -> Vec<u64> {
    let noise = |bundle: u64| (bundle + seed * 7919).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
    (0..bundles).map(|bundle| rows * 3 / 4 + noise(bundle) % (rows / 2 + 1)).collect()
}

pub fn dozen_names() -> impl Iterator<Item = String> {
    (0..12).map(|run| format!("run-{run}"))
}

#[derive(Clone, Copy, Debug)]
pub enum Hot {
    Size,
    Cpu,
}

/// One run on 24 slots, with 1% of its bundles 40 times as costly, from `first_hot` on. Returns
/// its time over the ideal, and the world.
pub fn hot_bundles(hot: Hot, first_hot: u64, splitting: Splitting, seed: u64) -> (f64, World) {
    let is_hot = move |bundle: u64| (first_hot..first_hot + 6).contains(&bundle);
    let plain = uneven(600, 50_000, seed);
    let costs: Vec<u64> =
        (0..).zip(&plain).map(|(at, rows)| rows * if is_hot(at) { 40 } else { 1 }).collect();
    let ideal = costs.iter().sum::<u64>() as f64 * ROW_MS / 24.0;
    let mut world =
        World::new(Config::default(), 6, 4, if let Hot::Size = hot { costs } else { plain });
    if let Hot::Cpu = hot {
        world.functions.cpu = Box::new(move |bundle| if is_hot(bundle) { 40.0 } else { 1.0 });
    }
    world.submit(Ask::new("hot").split(splitting));
    (world.finish("hot") as f64 / ideal, world)
}

/// The dozen on 8 slots, submitted over `spread_ms`, with 40% of the bytes in four bundles. Returns
/// its time, and its bytes read over one run's.
pub fn dozen(share_scans: bool, spread_ms: u64, seed: u64) -> (u64, f64) {
    dozen_by(share_scans, seed, |world| submit_dozen(world, spread_ms, 0))
}

/// As twelve analysts do, each of whose checks takes `check_ms`. Returns the time of the first.
pub fn submit_dozen(world: &mut World, spread_ms: u64, check_ms: u64) -> u64 {
    let start = world.now;
    let mut unsent = (0..).map(|run| start + run * spread_ms / 11).zip(dozen_names()).peekable();
    let (mut describing, mut checking) = (Vec::new(), Vec::new());
    while dozen_names().any(|run| world.find(&run).is_none()) {
        if let Some((_, run)) = unsent.next_if(|(due, _)| *due <= world.now) {
            describing.push((world.describe(&Ask::new(&run)), Ask::new(&run)));
        }
        if let Some(ready) = describing.iter().position(|(call, _)| world.is_answered(*call)) {
            let (call, ask) = describing.remove(ready);
            checking.push((world.now + check_ms, world.checked(&ask, call)));
        }
        if let Some(ready) = checking.iter().position(|(due, _)| *due <= world.now) {
            world.call(checking.remove(ready).1);
        }
        world.pass(1);
    }
    start
}

/// In milliseconds from the first submit.
#[derive(Clone, Copy, Debug)]
pub struct QuickDozen {
    pub all_accepted: u64,
    pub all_done: u64,
    /// Over the source's size.
    pub bytes_read: f64,
}

/// The dozen as `bench/run` has it: 200 bundles of 11 MB, three of them hot, on one worker's 8
/// slots. A lone run takes 1.7 s, and twelve together 4.4 s.
pub fn quick_dozen(spread_ms: u64, faults: Faults) -> QuickDozen {
    let mut rows = uneven(200, 10_800, faults.seed);
    [17, 90, 160].into_iter().for_each(|bundle| rows[bundle] = 40 * 10_800);
    let bytes = rows.iter().sum::<u64>() * ROW_BYTES;
    let mut world = World::new(Config::default(), 1, 8, rows);
    world.functions.reading = 0.855;
    world.functions.cpu = Box::new(|_| 0.39);
    world.set_faults(faults);
    world.pass(2000);
    let start = submit_dozen(&mut world, spread_ms, 25);
    let all_accepted = world.now - start;
    dozen_names().for_each(|run| _ = world.finish(&run));
    let bytes_read = world.bytes_read() as f64 / bytes as f64;
    QuickDozen { all_accepted, all_done: world.now - start, bytes_read }
}

/// The same, when the submits' checks have already asked the catalog what they need.
pub fn dozen_checked_ahead(spread_ms: u64, seed: u64) -> (u64, f64) {
    dozen_by(true, seed, |world| {
        let submits: Vec<_> = dozen_names().map(|run| world.prepare(&Ask::new(&run))).collect();
        world.pass(2000);
        let start = world.now;
        for submit in submits {
            world.call(submit);
            world.pass(spread_ms / 11);
        }
        world.until(|world| dozen_names().all(|run| world.find(&run).is_some()));
        start
    })
}

/// `submit` returns the time of its first submit.
fn dozen_by(share_scans: bool, seed: u64, submit: impl FnOnce(&mut World) -> u64) -> (u64, f64) {
    let mut rows = uneven(240, 7000, seed);
    [17, 90, 91, 230].into_iter().for_each(|bundle| rows[bundle] *= 40);
    let bytes = rows.iter().sum::<u64>() * ROW_BYTES;
    let mut world = World::new(Config { share_scans, ..Config::default() }, 2, 4, rows);
    world.set_faults(Faults { seed, ..Faults::STANDARD });
    let start = submit(&mut world);
    dozen_names().for_each(|run| _ = world.finish(&run));
    (world.now - start, world.bytes_read() as f64 / bytes as f64)
}

/// Twelve runs of small bundles, from a cluster that can compute `per_second` of them.
pub fn many_commits(faults: Faults, bundles: u64, per_second: u64) -> World {
    let rows = (8 * 12 * 1000 / per_second) as f64 / ROW_MS / 4.3;
    let mut world = World::new(Config::default(), 2, 4, uneven(bundles, rows as u64, faults.seed));
    world.set_faults(faults);
    dozen_names().for_each(|run| _ = world.submit(Ask::new(&run)));
    world
}

/// How long another user's 20 bundles take, alone or while long tasks fill every slot.
pub fn small_run(busy: Option<(Splitting, usize)>) -> (u64, World) {
    let mut rows = uneven(20, 20_000, 1);
    rows.extend(uneven(200, 6_000_000, 1));
    let mut world = World::new(Config::default(), 2, 4, rows);
    if let Some((splitting, users)) = busy {
        for (index, run) in dozen_names().enumerate() {
            let user = format!("user-{}", index % users);
            world.submit(Ask::new(&run).by(&user).only(20..220).split(splitting));
        }
        world.pass(10_000);
    }
    world.submit(Ask::new("small").by("bo").only(0..20));
    (world.finish("small"), world)
}

/// The dozen's time on 112 slots and bundles of 100 MB, with or without 20 more from the same user.
pub fn own_small_run(with_small: bool) -> (u64, World) {
    let mut world = World::new(Config::default(), 0, 0, uneven(2000, 100_000, 1));
    dozen_names().for_each(|run| _ = world.submit(Ask::new(&run)));
    (0..14).for_each(|_| world.add_worker(8));
    world.pass(30_000);
    if with_small {
        world.submit(Ask::new("small").only(25..45));
        world.finish("small");
    }
    (dozen_names().map(|run| world.finish(&run)).max().unwrap(), world)
}

/// The time from the dozen's last result until all of it is done, under the standard faults.
pub fn last_commit(seed: u64) -> u64 {
    let mut world = many_commits(Faults { seed, ..Faults::STANDARD }, 200, 200);
    let unsealed = |world: &World, run: String| {
        let counts = world.status(&run).counts;
        counts.pending + counts.running
    };
    world.until(|world| dozen_names().all(|run| unsealed(world, run) == 0));
    world.until(|world| dozen_names().all(|run| world.status(&run).state.has_ended()))
}

/// What makes one ordinary bundle late, at the end of a run on many slots.
#[derive(Clone, Copy, Debug)]
pub enum Straggler {
    /// Each of its tasks waits 3 s for the store.
    SlowStore,
    /// It costs 20 times the usual, and each of its tasks waits 600 ms.
    Costly,
}

/// The dozen on 400 slots, with one straggler. Returns its time, and the straggler's attempts.
pub fn straggler(cause: Straggler, seed: u64) -> (u64, u32) {
    const LATE: u64 = 200;
    let mut world = World::new(Config::default(), 50, 8, uneven(500, 6000, seed));
    let (cpu, lead_in) = match cause {
        Straggler::SlowStore => (1.0, 3000),
        Straggler::Costly => (20.0, 600),
    };
    world.functions.cpu = Box::new(move |bundle| if bundle == LATE { cpu } else { 1.0 });
    world.functions.lead_in_ms = Box::new(move |bundle| if bundle == LATE { lead_in } else { 50 });
    let asks: Vec<_> = dozen_names().map(|run| world.prepare(&Ask::new(&run))).collect();
    asks.into_iter().for_each(|submit| _ = world.call(submit));
    world.until(|world| dozen_names().all(|run| world.find(&run).is_some()));
    let ms = dozen_names().map(|run| world.finish(&run)).max().unwrap();
    (ms, dozen_names().map(|run| world.bundles(&run)[LATE as usize].attempts).max().unwrap())
}

/// Why the catalog's lookups of staged files are slow.
#[derive(Clone, Copy, Debug)]
pub enum SlowLookups {
    /// Each request waits a second for its slowest file.
    Tail,
    /// The store answers 1,000 a second, in turn.
    Throughput,
}

/// The dozen under these faults and a saturated store. Returns the bundles settled a second.
pub fn slow_lookups(cause: SlowLookups, faults: Faults) -> (u64, World) {
    let mut world = many_commits(faults, 6000, 8000);
    let mut busy_until = 0;
    world.lookup_ms = Box::new(move |now, files| match cause {
        SlowLookups::Tail => 1000,
        SlowLookups::Throughput => {
            busy_until = now.max(busy_until) + files;
            busy_until - now
        }
    });
    dozen_names().for_each(|run| _ = world.finish(&run));
    (12 * 6000 * 1000 / world.now, world)
}

/// The dozen on 88 slots and 1,000 bundles of 100 MB, ten of them hot. With `is_one_slow`, one of the
/// eleven machines has a line of 100 Mbit/s. Returns the time, and its part after 95% were committed.
pub fn tail(is_one_slow: bool, seed: u64) -> (u64, f64) {
    let mut rows = uneven(1000, 100_000, seed);
    (0..10).for_each(|hot| rows[hot * 97] *= 40);
    let mut world = World::new(Config::default(), 0, 0, rows);
    dozen_names().for_each(|run| _ = world.submit(Ask::new(&run)));
    world.pass(5000);
    (0..11).for_each(|_| world.add_worker(8));
    if is_one_slow {
        let slow = &mut world.workers[seed as usize % 11];
        (slow.slowdown, slow.upload_ms) = (15.0, 1.3);
    }
    let start = world.now;
    while dozen_names().map(|run| world.status(&run).counts.committed).sum::<u64>() < 11_400 {
        world.pass(100);
    }
    let nearly_done = world.now;
    dozen_names().for_each(|run| _ = world.finish(&run));
    (world.now - start, (world.now - nearly_done) as f64 / (world.now - start) as f64)
}

/// The dozen on 200 slots, over 3,000 bundles whose sizes span a factor of 200. On average they come
/// more slowly than the standard catalog takes them. Returns the time, and how much of it was left after
/// the last result.
pub fn skewed_dozen(seed: u64) -> (u64, u64) {
    let skew = |noise: u64| (500.0 * 200_f64.powf((noise - 750) as f64 / 500.0)) as u64;
    let rows = uneven(3000, 1000, seed).into_iter().map(skew).collect();
    let mut world = World::new(Config::default(), 0, 0, rows);
    world.set_faults(Faults { seed, ..Faults::STANDARD });
    dozen_names().for_each(|run| _ = world.submit(Ask::new(&run)));
    world.pass(5000);
    (0..25).for_each(|_| world.add_worker(8));
    let start = world.now;
    while dozen_names().map(|run| world.status(&run).counts).any(|it| it.pending + it.running > 0) {
        world.pass(100);
    }
    let computed = world.now;
    dozen_names().for_each(|run| _ = world.finish(&run));
    (world.now - start, world.now - computed)
}
