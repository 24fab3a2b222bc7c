//! Plays a script's steps, and between them the commands that refusals print.

use std::collections::BTreeMap;

use crate::drivers::{Driver, End, Outcome};
use crate::judge::{Judge, Verdict};
use crate::script::declarations::{Heeds, hints_in, withheld_in};
use crate::script::{RunNo, Step};

/// Each try follows a new declaration, and no bundle has so many imports behind it.
const MAX_TRIES: usize = 10;

/// Each command, and how it ended unless the product panicked.
pub type Commands = Vec<(Step, Option<Outcome>)>;

pub struct Player<'a, 'chain> {
    driver: Box<dyn Driver + 'chain>,
    judge: &'a mut Judge<'chain>,
    commands: &'a mut Commands,
    /// The last try of each of the script's runs.
    tries: BTreeMap<RunNo, RunNo>,
}

impl<'a, 'chain> Player<'a, 'chain> {
    pub fn new(
        driver: Box<dyn Driver + 'chain>,
        judge: &'a mut Judge<'chain>,
        commands: &'a mut Commands,
    ) -> Self {
        Self { driver, judge, commands, tries: BTreeMap::new() }
    }

    pub fn play(&mut self, step: &Step, heeds: Heeds) -> Verdict {
        for number in 0..MAX_TRIES {
            let next = self.numbered(step, number);
            let outcome = self.perform(&next)?;
            if outcome.end == End::Done {
                self.judge.note_lifted(step, number);
                return Ok(());
            }
            // A refused bundle stays so, with its reason. Its hint asks for a new run.
            let is_answered = matches!(step, Step::Resume(_)) && number > 0;
            let (mut hints, withheld) = (hints_in(&outcome.said), withheld_in(&outcome.said));
            if !matches!(step, Step::Resume(_)) {
                self.judge.check_counts(&hints, &withheld)?;
            }
            hints.extend(withheld.into_iter().map(|it| Step::Declare(it.0)));
            if is_answered || !self.follow(&hints, heeds)? {
                return Ok(());
            }
        }
        panic!("the hints do not end")
    }

    /// Gives whether there was something to declare, and the user has typed it all.
    fn follow(&mut self, hints: &[Step], heeds: Heeds) -> Result<bool, crate::Violation> {
        if heeds == Heeds::Never || !hints.iter().any(|it| matches!(it, Step::Declare(_))) {
            return Ok(false);
        }
        let mut has_changed = false;
        for hint in hints {
            if let Step::Declare(declaration) = hint {
                if !self.judge.is_typed(declaration, heeds)? {
                    return Ok(false);
                }
                has_changed |= self.judge.is_news(declaration);
            }
            Judge::typed_hint(&self.perform(hint)?)?;
        }
        Judge::followed_hints(has_changed).map(|()| true)
    }

    fn perform(&mut self, step: &Step) -> Result<Outcome, crate::Violation> {
        self.commands.push((step.clone(), None));
        let outcome = self.driver.perform(step);
        self.commands.last_mut().expect("it was pushed").1 = Some(outcome.clone());
        self.judge.judge(step, &outcome, &self.driver.read()).map(|()| outcome)
    }

    /// Each try of a run has an ID of its own, and later steps mean the last.
    fn numbered(&mut self, step: &Step, number: usize) -> Step {
        let mut step = step.clone();
        let (own, other) = step.runs_mut();
        if let Some(other) = other {
            *other = self.tries.get(other).copied().unwrap_or(RunNo(other.0 * MAX_TRIES));
        }
        if let Some(own) = own {
            let id = RunNo(own.0 * MAX_TRIES + number);
            self.tries.insert(std::mem::replace(own, id), id);
        }
        step
    }
}
