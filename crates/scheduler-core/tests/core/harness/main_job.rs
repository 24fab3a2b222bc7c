//! The dozen over a long chain with hot bundles, beside the standard catalog and a store that all slots share.

use std::f64::consts::TAU;

use rebundle_model::api::nodes::Faults;
use rebundle_model::plan::Splitting;
use rebundle_scheduler_core::Config;

use super::scenes::dozen_names;
use super::{Ask, ROW_BYTES, ROW_MS, World};

const MEAN_BYTES: f64 = 55e6;
const SLOTS_PER_WORKER: usize = 16;
/// One worker in this many has 40% of the others' speed.
const SLOW_EVERY: usize = 16;
/// The input that a task gets through in a second while the store has no queue.
const TASK_BYTES_PER_SECOND: f64 = 40e6;
/// What a task of the dozen costs, in lone tasks.
const DOZEN_COST: f64 = 4.3;
const STEP_MS: u64 = 100;

#[derive(Clone, Copy)]
pub struct MainJob {
    pub workers: usize,
    pub bundles: u64,
    pub hot_every: u64,
    /// The most input that the store serves, beside the output that comes of it.
    pub store_bytes_per_second: f64,
    /// How long a transfer waits while the store has twice the tasks that it can serve.
    pub queue_ms: f64,
    /// Between the starts of two runs.
    pub gap_ms: u64,
    pub seed: u64,
}

impl MainJob {
    pub fn is_hot(self, bundle: u64) -> bool {
        bundle.is_multiple_of(self.hot_every)
    }

    /// Sizes are log-normal, and every sixteenth is three times as large. Hot ones have 2 to 4 GB.
    fn rows(self, bundle: u64) -> u64 {
        let uniform = |stream: u64| {
            let x = (2 * bundle + stream + self.seed * 7919).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let x = (x ^ x >> 31).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            ((x >> 40) + 1) as f64 / f64::from(1 << 24)
        };
        let normal = (-2.0 * uniform(0).ln()).sqrt() * (TAU * uniform(1)).cos();
        let busy = if bundle % 16 == 8 { 3.0 } else { 1.0 };
        let bytes = match self.is_hot(bundle) {
            true => 2e9 + 2e9 * uniform(0),
            false => MEAN_BYTES * busy / 1.125 * (0.4 * normal - 0.08).exp(),
        };
        bytes as u64 / ROW_BYTES
    }

    pub fn start(self) -> World {
        let rows = (0..self.bundles).map(|it| self.rows(it)).collect();
        let mut world = World::new(Config::default(), self.workers, SLOTS_PER_WORKER, rows);
        world.functions.streams = true;
        world.functions.written_per_row = ROW_BYTES / 16;
        world.set_faults(Faults { seed: self.seed, ..Faults::STANDARD });
        self.share_the_store(&mut world);
        let ask = |run: String| Ask::new(&run).split(Splitting::Blocks);
        let submits = Vec::from_iter(dozen_names().map(|run| world.prepare(&ask(run))));
        for submit in submits {
            world.call(submit);
            (0..self.gap_ms / STEP_MS).for_each(|_| self.step(&mut world));
        }
        world.until(|world| dozen_names().all(|run| world.find(&run).is_some()));
        world
    }

    /// Lets a tenth of a second pass.
    pub fn step(self, world: &mut World) {
        world.pass(STEP_MS);
        self.share_the_store(world);
    }

    fn share_the_store(self, world: &mut World) {
        let running = world.workers.iter().map(|it| it.running()).sum::<usize>();
        let crowding = running as f64 * TASK_BYTES_PER_SECOND / self.store_bytes_per_second;
        let unhindered = ROW_BYTES as f64 * 1e3 / (ROW_MS * DOZEN_COST * TASK_BYTES_PER_SECOND);
        for (at, worker) in world.workers.iter_mut().enumerate() {
            let speed = if at % SLOW_EVERY == SLOW_EVERY - 1 { 0.4 } else { 1.0 };
            worker.slowdown = unhindered * crowding.max(1.0) / speed;
        }
        let ms = (self.queue_ms * (crowding - 1.0).max(0.0)) as u64;
        world.functions.store_delay_ms = Box::new(move |_| Some(ms));
    }
}
