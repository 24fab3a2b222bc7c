//! A whole cluster in one thread and in virtual time, with every choice made by one seed.
//!
//! The catalog's, the scheduler's and the worker's own state machines make every decision. Around
//! them are models of what the servers add: links, the state store, the bucket and the slots.
//!
//! - `scenario`: what a seed chooses.
//! - `env`: time, processes, the network and the stores.
//! - `nodes`: the three servers.
//! - `users` and `nemesis`: the workload, and the faults.
//! - `oracle`: the promises, checked at each message, durable write and delete.
//! - `world`: the loop. It ends the faults, and demands that everything settles.

mod coverage;
mod dice;
mod env;
mod function;
mod histories;
mod nemesis;
mod nodes;
mod oracle;
mod panics;
mod refreshes;
mod scenario;
mod stages;
mod users;
mod world;

use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rayon::prelude::*;
use rebundle_catalog_core::thresholds;

pub use coverage::{Coverage, Path};
pub use nodes::inspector::InspectionEvent;
pub use oracle::{Promise, Violation};
pub use refreshes::RefreshEvent;
pub use scenario::{Crowd, Scenario};
pub use stages::StageEvent;

use world::World;

/// The lines of its trace that a failure prints.
const LINES_SHOWN: usize = 60;

/// What came of one scenario.
pub struct Outcome {
    pub violation: Option<Violation>,
    pub coverage: Coverage,
    pub inspections: Vec<InspectionEvent>,
    pub stages: Vec<StageEvent>,
    pub refreshes: Vec<RefreshEvent>,
    /// Those of the scheduler.
    pub panics: usize,
    /// Empty, unless the scenario was [`replay`]ed.
    pub trace: Vec<String>,
}

pub fn simulate(scenario: &Scenario) -> Outcome {
    play(scenario, false)
}

/// The same as [`simulate`], with a line for each event.
pub fn replay(scenario: &Scenario) -> Outcome {
    play(scenario, true)
}

fn play(scenario: &Scenario, is_traced: bool) -> Outcome {
    // Most tables here have a few bundles, which only tiny pages divide.
    let pages = [2, 3, 4, 5, 8, 16, thresholds::USUAL_PAGE_SIZE];
    thresholds::set_page_size(pages[(scenario.seed % pages.len() as u64) as usize]);
    let mut world = World::new(scenario, is_traced);
    let verdict = catch_unwind(AssertUnwindSafe(|| world.play())).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic");
        Err(Violation { promise: Promise::Assertion, detail: text.to_owned() })
    });
    world.finish(verdict.err())
}

/// A seed that broke a promise. It prints with the end of its trace.
pub struct Failure {
    pub seed: u64,
    pub violation: Violation,
}

impl Failure {
    pub fn with_trace(&self, scenario: &Scenario) -> String {
        let trace = replay(scenario).trace;
        format!("{}\n{self}", trace[trace.len().saturating_sub(LINES_SHOWN)..].join("\n"))
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "seed {} broke {}", self.seed, self.violation)
    }
}

/// What came of many seeds.
#[derive(Default)]
pub struct Survey {
    /// In order of seed.
    pub failures: Vec<Failure>,
    pub coverage: Coverage,
}

/// Simulates these seeds on the current thread pool.
pub fn survey(
    seeds: impl IntoParallelIterator<Item = u64>,
    scenario: impl Fn(u64) -> Scenario + Sync,
) -> Survey {
    let one = |seed| {
        let Outcome { violation, coverage, .. } = simulate(&scenario(seed));
        let failures = Vec::from_iter(violation.map(|violation| Failure { seed, violation }));
        Survey { failures, coverage }
    };
    seeds.into_par_iter().map(one).reduce(Survey::default, |mut all, later| {
        all.failures.extend(later.failures);
        all.coverage.merge(later.coverage);
        all
    })
}
