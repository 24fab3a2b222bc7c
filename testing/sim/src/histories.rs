//! One table with a tangled past: updates and fixes that stop, repeats, redos and cancelled undos.

use std::time::Duration;

use rebundle_model::{RunId, TableName, UserName};

use crate::dice::Dice;
use crate::function::{Behaviour, Effect, Flaw, Shape};
use crate::scenario::{Body, Deed, FIRST_SUBMIT_MS, Request, SOURCE, Scenario, name};

const STEPS: u64 = 12;
/// This run's submit is always slow to arrive.
pub const HELD_UP: &str = "held-up";

impl Scenario {
    /// A rollback arrives after a later one has put its run's rows back. Chance seldom brings that.
    pub(crate) fn add_late_rollback(&mut self, dice: &mut Dice) {
        self.catalog.retention = Duration::from_secs(600);
        let (bundles, into) = (0..self.bundles.min(4), name::<TableName>("overtaken"));
        let mut run = || {
            let function = Behaviour::choose(dice, bundles.end, 20);
            let function =
                Behaviour { flaw: None, columns: Shape::Usual, row_every: Some(1), ..function };
            let (from, into, bundles) = (name(SOURCE), into.clone(), bundles.clone());
            Body::Function(Request { function, from, into, bundles, priority: 0, redo: None })
        };
        let undo = |run| Body::Rollback(name(run));
        let (gap, user) = (self.storm_ms / 5, name::<UserName>(UserName::OPERATOR));
        for (at, run, body) in [
            (0, "under", run()),
            (gap, "over", run()),
            (2 * gap, HELD_UP, undo("under")),
            (2 * gap + 500, "undo-over", undo("over")),
        ] {
            let deed = Deed::Submit { run: name(run), user: user.clone(), body };
            self.deeds.push((FIRST_SUBMIT_MS + at, deed));
        }
    }

    /// A rollback is cancelled in the queue, and resumed once an update has built on its run's rows.
    /// Most rollbacks that would conflict are refused at their open, and a storm seldom keeps this order.
    pub(crate) fn add_overtaken_rollback(&mut self, dice: &mut Dice) {
        let config = &self.scheduler;
        let can_wait = config.max_active <= 4 && config.max_queued > 0;
        if !can_wait || config.resume_window.min(self.catalog.retention).as_secs() < 60 {
            return;
        }
        let mut run = |from: &str, into: &str, flaw| {
            let function = Behaviour::choose(dice, 1, 20);
            let function =
                Behaviour { flaw, columns: Shape::Usual, row_every: Some(1), ..function };
            let (from, into) = (name(from), name(into));
            Body::Function(Request { function, from, into, bundles: 0..1, priority: 0, redo: None })
        };
        let submit =
            |run: &str, user: &str, body| Deed::Submit { run: name(run), user: name(user), body };
        let hangs = Some(Flaw { every: 1, effect: Effect::Hangs });
        let places = (0..config.max_active).map(|index| format!("place-{index}"));
        let mut in_the_queue: Vec<_> =
            places.map(|it| (0, submit(&it, &it, run(SOURCE, &it, hangs)))).collect();
        in_the_queue.extend([
            (1500, submit("undo-ground", "flo", Body::Rollback(name("ground")))),
            (2500, Deed::Cancel(name("undo-ground"))),
        ]);
        self.sequels = vec![
            vec![(0, submit("ground", "flo", run(SOURCE, "built-on", None)))],
            in_the_queue,
            vec![(0, submit("storey", "flo", run("built-on", "built-on", None)))],
            vec![(0, Deed::Resume(name("undo-ground")))],
        ];
    }

    pub(crate) fn add_history(&mut self, dice: &mut Dice) {
        let (table, all) = (name::<TableName>("tangled"), self.bundles.min(4));
        let mut earlier: Vec<(RunId, Body)> = Vec::new();
        for step in 0..STEPS {
            let at = FIRST_SUBMIT_MS + step * self.storm_ms / (STEPS + 1);
            let first = dice.within(0..=all - 1);
            let part = first..dice.within(first + 1..=all);
            let bundles = if step == 0 || dice.chance(0.5) { 0..all } else { part };
            let stops = step > 0 && dice.chance(0.35);
            let function = Behaviour {
                flaw: stops.then_some(Flaw { every: 3, effect: Effect::Raises }),
                columns: Shape::Usual,
                row_every: Some(1),
                ..Behaviour::choose(dice, all, 20)
            };
            let from = if step > 0 && dice.chance(0.5) { table.clone() } else { name(SOURCE) };
            let new =
                Request { function, from, into: table.clone(), bundles, priority: 0, redo: None };
            let past = (step > 0).then(|| dice.pick(&earlier[earlier.len().saturating_sub(4)..]));
            let body = match (past, dice.within(0..=9)) {
                (Some((run, Body::Function(old))), kind @ 0..=2) => {
                    let redo = (kind > 0).then_some(run);
                    Body::Function(Request { bundles: new.bundles, redo, ..old })
                }
                (Some((run, _)), 0..=4) => Body::Rollback(run),
                (Some((to, _)), 5) => Body::Restore { table: table.clone(), to },
                _ => Body::Function(new),
            };
            let run: RunId = name(&format!("step-{step}"));
            let user = name(UserName::OPERATOR);
            self.deeds.push((at, Deed::Submit { run: run.clone(), user, body: body.clone() }));
            if !matches!(body, Body::Function(_)) && dice.chance(0.4) {
                self.deeds.push((at + dice.spread(5..=1000), Deed::Cancel(run.clone())));
                if dice.chance(0.5) {
                    self.deeds.push((dice.within(at..=self.storm_ms), Deed::Resume(run.clone())));
                }
            }
            earlier.push((run, body));
        }
    }
}
