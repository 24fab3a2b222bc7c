//! Times the main job at its full size: 800 slots, and 42,000 bundles of which 65 are hot.

use rebundle_model::plan::Splitting;

use crate::harness::main_job::MainJob;
use crate::harness::scenes::dozen_names;
use crate::harness::{Ask, World};

const SMALL_RUN_PAUSE_MS: u64 = 8000;

/// In seconds.
#[derive(Debug, Default)]
struct Timing {
    all: f64,
    from_90_percent: f64,
    /// Until the last task of a hot bundle had ended.
    hot: f64,
    /// In which the catalog committed less than half of what it can.
    catalog_starved: f64,
    worst_small_run: f64,
}

/// The catalog needs 173 s for it. The store needs 143 s at the higher rate, and 179 at the lower.
pub fn print() {
    for (gigabytes, queue_ms, gap_ms) in
        [(17.5, 300.0, 0), (17.5, 1500.0, 0), (17.5, 1500.0, 500), (14.0, 1500.0, 0)]
    {
        let store_bytes_per_second = gigabytes * 1e9;
        let job = MainJob {
            workers: 50,
            bundles: 42_000,
            hot_every: 656,
            store_bytes_per_second,
            queue_ms,
            gap_ms,
            seed: 1,
        };
        println!(
            "the main job, {gigabytes} GB/s, queues of {queue_ms} ms, starts {gap_ms} ms apart: {:.1?}",
            time(job)
        );
    }
}

/// Meanwhile another user runs 20 bundles, again and again.
fn time(job: MainJob) -> Timing {
    let (mut world, mut timing) = (job.start(), Timing::default());
    let began = world.status("run-0").submitted_at.0;
    let seconds_since = |world: &World, then: u64| (world.now - then) as f64 / 1e3;
    let (mut small, mut next_small) = (None::<(String, u64)>, began + SMALL_RUN_PAUSE_MS);
    let (mut counted, mut nearly_done) = ((began, 0), began);
    while !dozen_names().all(|run| world.status(&run).state.has_ended()) {
        job.step(&mut world);
        let committed: u64 = dozen_names().map(|it| world.status(&it).counts.committed).sum();
        if 10 * committed < 9 * 12 * job.bundles {
            nearly_done = world.now;
        }
        if let seconds @ 2.0.. = seconds_since(&world, counted.0) {
            if ((committed - counted.1) as f64) < seconds * 350.0 / 60.0 * 500.0 / 2.0 {
                timing.catalog_starved += seconds;
            }
            counted = (world.now, committed);
        }
        if world.workers.iter().flat_map(|it| it.bundles()).any(|it| job.is_hot(it)) {
            timing.hot = seconds_since(&world, began);
        }
        if let Some((_, since)) = small.take_if(|it| world.status(&it.0).state.has_ended()) {
            timing.worst_small_run = timing.worst_small_run.max(seconds_since(&world, since));
            next_small = world.now + SMALL_RUN_PAUSE_MS;
        } else if small.is_none() && world.now >= next_small {
            let (run, _) = small.insert((format!("small-{}", world.now), world.now));
            world.submit(Ask::new(run).by("bo").only(5..25).split(Splitting::Blocks));
        }
    }
    dozen_names().for_each(|run| _ = world.finish(&run));
    timing.all = seconds_since(&world, began);
    timing.from_90_percent = seconds_since(&world, nearly_done);
    timing
}
