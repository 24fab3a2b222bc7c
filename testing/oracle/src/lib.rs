//! Seeded histories of imports, runs, undos, repairs and publishes, with real rows.
//!
//! - `script` draws a chain, and what users do with whole and spoilt exports of it.
//! - `drivers` play that on the product.
//! - `judge` knows the true chain. It asks that no row is lost or doubled, that neither a repair
//!   nor a refusal changes one, and that nothing is refused unless a rule names it.
//! - `player` also types the declarations that refusals print, and tries again.
//! - `refreshes` and `prunings` have histories and judges of their own, on the same product.
//! - `forks` has those of reorgs, and `projects` those of applies and stages, on real processes.

mod drivers;
pub mod forks;
mod judge;
mod player;
pub mod projects;
pub mod prunings;
pub mod refreshes;
mod scenes;
mod script;

use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rayon::prelude::*;

use self::drivers::End;
pub use self::drivers::Product;
use self::judge::Judge;
pub use self::judge::{Broken, Violation};
use self::player::{Commands, Player};
pub use self::scenes::{Scene, Scenes};
pub use self::script::{FIRST_SEED_WITH_DECLARATIONS, Script};
use self::script::{RunOptions, Step};

/// A script as it was played, up to its first violation.
#[derive(Clone, Debug)]
pub struct History {
    script: Script,
    commands: Commands,
    pub violation: Option<Violation>,
    pub scenes: Scenes,
}

pub fn play(product: &Product, mut script: Script) -> History {
    let (mut judge, mut commands, mut begun) = (Judge::new(&script.chain), Vec::new(), 0);
    let verdict = catch_unwind(AssertUnwindSafe(|| {
        let mut player = Player::new(product.start(&script.chain), &mut judge, &mut commands);
        script.steps.iter().try_for_each(|step| {
            begun += 1;
            player.play(step, script.heeds)
        })
    }));
    let violation = verdict.map(Result::err).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<&str>().map(|text| text.to_string());
        let evidence = text.or(panic.downcast_ref().cloned()).unwrap_or_default();
        Some(Violation { broken: Broken::Panic, evidence })
    });
    let scenes = judge.scenes;
    script.steps.truncate(begun);
    History { script, commands, violation, scenes }
}

impl History {
    pub fn steps(&self) -> usize {
        self.script.steps.len()
    }

    /// Leaves out every step, and every run's options, without which the same promise is broken.
    #[must_use]
    pub fn shrunk(mut self, product: &Product) -> Self {
        let broken = |history: &Self| history.violation.as_ref().map(|it| it.broken);
        let without_options = |steps: &mut Vec<Step>, place: usize| {
            if let Step::Run { options, .. } | Step::Redo { options, .. } = &mut steps[place] {
                *options = RunOptions::default();
            }
        };
        let without_step = |steps: &mut Vec<Step>, place: usize| drop(steps.remove(place));
        let mut has_shrunk = self.violation.is_some();
        while std::mem::take(&mut has_shrunk) {
            for simplify in [without_step, without_options] {
                for place in (0..self.steps()).rev() {
                    let mut script = self.script.clone();
                    simplify(&mut script.steps, place.min(self.steps() - 1));
                    if script.steps != self.script.steps
                        && let simpler = play(product, script)
                        && broken(&simpler) == broken(&self)
                    {
                        (self, has_shrunk) = (simpler, true);
                    }
                }
            }
        }
        self
    }
}

/// The commands, each with how it ended unless it was done.
impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.script.chain)?;
        for (step, outcome) in &self.commands {
            writeln!(f, "{step}")?;
            if let Some(it) = outcome.as_ref().filter(|it| it.end != End::Done) {
                writeln!(f, "    {}, with commits {:?}: {}", it.end, it.committed, it.said)?;
            }
        }
        self.violation.iter().try_for_each(|violation| writeln!(f, "BROKEN: {violation}"))
    }
}

/// Whatever `play` plays in this process treats every table as a large one.
pub fn with_low_thresholds<T: Send>(play: impl FnOnce() -> T + Send) -> T {
    let lower = |_| rebundle_catalog_core::thresholds::lower();
    rayon::ThreadPoolBuilder::new()
        .start_handler(lower)
        .build()
        .expect("threads start")
        .install(play)
}

#[derive(Debug, Default)]
pub struct Survey {
    /// With their seeds, in order.
    pub violations: Vec<(u64, Violation)>,
    pub scenes: Scenes,
}

/// Plays each seed, on all threads of the current pool. It tells `failed` of each that fails, at once.
pub fn survey(
    product: &Product,
    seeds: impl Iterator<Item = u64> + Send,
    failed: fn(u64, &Violation),
) -> Survey {
    let of_seed = |seed| {
        let History { violation, scenes, .. } = play(product, Script::new(seed));
        violation.iter().for_each(|it| failed(seed, it));
        Survey { violations: Vec::from_iter(violation.map(|it| (seed, it))), scenes }
    };
    // One at a time, so that no thread is left with a long stretch at the end.
    let mut survey = seeds.par_bridge().map(of_seed).reduce(Survey::default, |mut all, more| {
        all.violations.extend(more.violations);
        all.scenes.add(more.scenes);
        all
    });
    survey.violations.sort_by_key(|(seed, _)| *seed);
    survey
}
