//! Refreshes of two levels of tables, beside imports and fixes.

use rebundle_model::RunId;

use crate::dice::Dice;
use crate::function::{Behaviour, Fix, Shape};
use crate::scenario::{Body, Deed, FIRST_SUBMIT_MS, Request, SOURCE, Scenario, name};

/// It comes after the faults, and must end as done.
pub const LAST_REFRESH: &str = "last-refresh";
const STREAM: u64 = 1 << 22;

/// Rare paths of refreshes. They are not among those that every survey must reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::EnumIter)]
pub enum RefreshEvent {
    RemadeFromImport,
    RemadeFromTarget,
    GaveWay,
    KeptRunFromGoingBack,
    TakenOver,
    Ceded,
    CaughtUp,
    FreshAfterCeding,
}

impl Scenario {
    /// The same settings and faults, with a workload of its own.
    pub fn with_refreshes(seed: u64) -> Self {
        let (mut scenario, dice) = (Self::new(seed), &mut Dice::new(seed, STREAM));
        let (bundles, storm_ms) = (scenario.bundles.min(8), scenario.storm_ms);
        let ms = dice.pick(&[20, 600]);
        let base = Behaviour {
            flaw: None,
            columns: Shape::Usual,
            row_every: Some(1),
            ..Behaviour::choose(dice, bundles, ms)
        };
        let submit = |number: u64, (from, into)| {
            // Such a salt lets it shrink its table.
            let (salt, fix) = (3 * number, Some(Fix { every: 1 + number % 3, rewrite: false }));
            let (function, from, into) = (Behaviour { salt, fix, ..base }, name(from), name(into));
            let request =
                Request { function, from, into, bundles: 0..bundles, priority: 0, redo: None };
            let run: RunId = name(&format!("fix-{number}"));
            (run.clone(), Deed::Submit { run, user: name("bob"), body: Body::Function(request) })
        };
        let levels = [(SOURCE, "a"), ("a", "b")];
        scenario.bundles = bundles;
        scenario
            .deeds
            .retain(|it| matches!(it.1, Deed::Import { edition: 0 } | Deed::SetFaults(_)));
        scenario.deeds.push((FIRST_SUBMIT_MS, submit(0, levels[0]).1));
        for number in 1..=dice.within(2..=6) {
            let at = dice.within(FIRST_SUBMIT_MS..=storm_ms);
            let (run, fix) = submit(number, dice.pick(&levels));
            let mut deeds = vec![
                (0.8, at, fix),
                (0.3, at + 300, Deed::Cancel(run.clone())),
                (0.8, at + storm_ms / 4, Deed::Resume(run)),
            ];
            let at = (at + dice.within(0..=3000)).saturating_sub(2000);
            deeds.push((0.7, at, Deed::Import { edition: number }));
            deeds.push((1.0, at + 300, Deed::Refresh(name(&format!("refresh-{number}")))));
            scenario
                .deeds
                .extend(deeds.into_iter().filter(|it| dice.chance(it.0)).map(|it| (it.1, it.2)));
        }
        let last = [
            submit(7, levels[0]).1,
            submit(8, levels[1]).1,
            Deed::Import { edition: 9 },
            Deed::Refresh(name(LAST_REFRESH)),
        ];
        scenario.sequels = last.map(|it| vec![(0, it)]).into();
        scenario
    }

    /// Whether that run is one of those that make the tables whole for the [`LAST_REFRESH`].
    pub fn is_before_last_refresh(&self, id: &RunId) -> bool {
        let mut sequels = self.sequels.iter().flatten().map(|it| &it.1);
        sequels.any(|it| matches!(it, Deed::Submit { run, .. } if run == id))
            && sequels.any(|it| matches!(it, Deed::Refresh(id) if id.as_str() == LAST_REFRESH))
    }

    /// Likewise, but each import only adds blocks to the last bundle, which reruns and refreshes then both want.
    pub fn with_appends(seed: u64) -> Self {
        let mut scenario = Self::with_refreshes(seed);
        for (_, deed) in scenario.deeds.iter_mut().chain(scenario.sequels.iter_mut().flatten()) {
            if let Deed::Import { .. } = deed {
                *deed = Deed::Append;
            }
        }
        scenario
    }
}
