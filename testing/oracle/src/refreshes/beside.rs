//! A rerun that stays at work while the chain grows and forks, and refreshes come and go beside it.
//!
//! Each bundle of its table must have the rows of the standing function or of the fix, on some version of the
//! imports, and never go back in either. A refresh that says so must have brought the new blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use itertools::{Itertools, iproduct};
use rebundle_model::api::refresh::{RefreshRequest, TableState};
use rebundle_model::api::runs::RunState;
use rebundle_scheduler_core::refresh::Refresh;

use super::model::{Imports, Model};
use super::users::{IMPORTS, TARGETS};
use super::{Game, MAX_ROUNDS};
use crate::drivers::{Driver, End, Outcome, Tables};
use crate::script::chain::BUNDLES;
use crate::script::{Mode, Name, Step};

#[derive(Clone, Debug)]
pub struct Beside {
    /// A run that is no update.
    pub rerun: Step,
    pub events: Vec<Event>,
    pub is_cancelled: bool,
}

#[derive(Clone, Debug)]
pub enum Event {
    Imports(Vec<Step>),
    /// The rerun gets one more bundle done.
    Work,
    /// With the rerun's next task between its plan and its own.
    Refresh {
        is_raced: bool,
    },
    Restart,
}

/// What a bundle may have been made with: the fix or not, and which version of the imports.
type Makings = BTreeSet<(bool, usize)>;

struct Scene {
    table: Name,
    /// Without the rerun, and with it done.
    models: [Model; 2],
    versions: Vec<Imports>,
    makings: Vec<Makings>,
    /// Each with the oldest version that it may read.
    refreshes: Vec<(Refresh, usize)>,
    /// Nothing gives a refresh cause to keep new blocks waiting.
    is_plain: bool,
    has_forked: bool,
}

impl Game<'_> {
    pub(super) fn beside(&mut self, Beside { rerun, events, is_cancelled }: &Beside) {
        let &Step::Run { id, into: table, ref options, .. } = rerun else {
            panic!("{rerun} is no run")
        };
        let is_fresh = |it| self.model.names.contains_key(it) && self.product.stale(*it).is_empty();
        let bundles = match TARGETS.iter().all(is_fresh) {
            true => self.product.begin_held(rerun),
            false => None,
        };
        let Some(bundles) = bundles else {
            let imports = events
                .iter()
                .filter_map(|it| if let Event::Imports(it) = it { Some(it) } else { None });
            return [rerun].into_iter().chain(imports.flatten()).for_each(|it| self.command(it));
        };
        writeln!(self.played.commands, "{rerun} --detach").unwrap();
        self.note_held();
        let (held, mut done) = (self.model.held.clone(), self.model.clone());
        done.take(rerun, &Outcome { committed: bundles.clone(), bundles, ..Outcome::default() });
        let is_plain = options.bundles.is_none() && TARGETS.iter().all(|it| done.is_by_bundle(*it));
        let mut scene = Scene {
            table,
            models: [self.model.clone(), done],
            versions: vec![self.imports.clone()],
            makings: vec![[(false, 0)].into(); BUNDLES],
            refreshes: Vec::new(),
            is_plain,
            has_forked: false,
        };
        for event in events {
            self.during(&mut scene, event);
            self.check_progress(&mut scene);
        }
        writeln!(self.played.commands, "{} {id}", if *is_cancelled { "cancel" } else { "wait" })
            .unwrap();
        let mut outcome = self.product.end_held(*is_cancelled);
        writeln!(self.played.commands, "    {outcome:?}").unwrap();
        assert!(
            outcome.end == End::Done || *is_cancelled || scene.has_forked,
            "the rerun has failed"
        );
        self.count(!outcome.superseded.is_empty(), "a bundle ceded");
        self.count(outcome.committed.is_empty() && outcome.end == End::Done, "every bundle ceded");
        self.check_progress(&mut scene);
        outcome.committed.extend(outcome.superseded.clone());
        self.model.held = held;
        self.model.take(rerun, &outcome);
        self.note_held();
        self.owners.clear();
        self.check_stale();
        if outcome.end == End::Done && id.0 % 2 == 0 {
            self.catch_up(&scene);
        }
        // The ones that have stayed now do the rest.
        let Scene { mut refreshes, versions, .. } = scene;
        refreshes.retain(|it| !it.0.is_over());
        for _ in 0..MAX_ROUNDS {
            refreshes
                .retain_mut(|(refresh, version)| self.round(refresh, &versions[*version], None));
        }
        assert!(refreshes.is_empty(), "a refresh is stuck: {:#?}", refreshes[0].0);
    }

    fn during(&mut self, scene: &mut Scene, event: &Event) {
        match event {
            Event::Imports(steps) => {
                for step in steps {
                    writeln!(self.played.commands, "{step}").unwrap();
                    let outcome = self.product.perform(step);
                    assert_eq!(outcome.end, End::Done, "a sound import was refused");
                    scene.has_forked |=
                        matches!(step, Step::Import(it) if it.mode == Mode::Retract);
                    scene
                        .models
                        .iter_mut()
                        .chain([&mut self.model])
                        .for_each(|it| it.take(step, &outcome));
                    self.tables = self.product.read();
                    self.note_import(step);
                }
                scene.versions.push(self.imports.clone());
            }
            Event::Work => {
                writeln!(self.played.commands, "# the rerun does a task").unwrap();
                self.product.let_held_work();
            }
            Event::Refresh { is_raced } => self.refresh_beside(scene, *is_raced),
            Event::Restart => {
                writeln!(self.played.commands, "# every node is killed").unwrap();
                self.product.restart();
            }
        }
    }

    fn refresh_beside(&mut self, scene: &mut Scene, is_raced: bool) {
        writeln!(self.played.commands, "refresh{}", if is_raced { ", raced" } else { "" }).unwrap();
        let tables = IMPORTS.map(|it| it.to_string().parse().unwrap()).into();
        let request = RefreshRequest { tables, downstream: true, ..RefreshRequest::default() };
        let before = self.tables.clone();
        let mut refresh = self.product.begin_refresh(request).unwrap();
        let version = scene.versions.len() - 1;
        if self.product.held_has_ended() {
            // The model is yet to take the rerun, and so could not judge it.
            return scene.refreshes.push((refresh, version));
        }
        let heir = scene.refreshes.iter().position(|it| it.0.can_take_over(&refresh));
        for round in 0..MAX_ROUNDS {
            let tasks = (is_raced && round == 0).then_some(0);
            let steps = self.product.round_beside(
                &mut refresh,
                tasks,
                heir.map(|it| &scene.refreshes[it].0),
            );
            if tasks.is_some() {
                self.product.let_held_work();
            }
            self.check_progress(scene);
            if self.product.held_has_ended() {
                self.count(
                    !steps.runs.is_empty(),
                    "a rerun that ends between a plan and its commits",
                );
                return scene.refreshes.push((refresh, version));
            } else if steps.runs.is_empty() && refresh.awaited().is_empty() {
                break;
            }
        }
        self.check_extended(scene, &refresh, &before);
        if let Some((heir, oldest)) =
            heir.map(|it| &mut scene.refreshes[it]).filter(|_| refresh.is_standing_by())
        {
            assert!(heir.take_over(&refresh));
            *oldest = version;
            refresh.hand_over(heir.status().run.clone());
            self.count(true, "a refresh handed over");
        }
        scene.refreshes.push((refresh, version));
    }

    fn check_extended(&mut self, scene: &Scene, refresh: &Refresh, before: &Tables) {
        let status = refresh.status();
        assert_ne!(status.state, RunState::Done, "a refresh is done beside a rerun");
        let is_due = scene.is_plain && !scene.has_forked;
        assert!(
            status.is_extended() || !is_due,
            "new blocks wait for the rerun: {:#?}",
            status.progress
        );
        let extended = status.progress.tables.iter().filter(|it| it.state == TableState::Extended);
        let extended = extended.map(|it| it.table.name().parse::<Name>().unwrap()).collect_vec();
        let is_new = |bundle: &usize| {
            IMPORTS
                .iter()
                .all(|it| scene.versions[0][it].get(*bundle) != self.imports[it].get(*bundle))
        };
        for (name, bundle) in iproduct!(extended, (0..BUNDLES).filter(is_new).collect_vec()) {
            // What a table reads whole may have changed since it got its own blocks. That waits for the rerun.
            let is_untouched = |it| before[&it][bundle] == self.tables[&it][bundle];
            let each = TARGETS.map(|table| {
                let is_between = |it: &Name| {
                    let mut models = scene.models.iter();
                    models.any(|own| own.is_made_from(name, *it) && own.is_made_from(*it, table))
                };
                let mut way_down = TARGETS.into_iter().filter(is_between);
                let count = if way_down.any(is_untouched) { usize::MAX } else { 1 };
                scene.versions.iter().rev().take(count).map(move |it| (table, it))
            });
            let choices = each.into_iter().multi_cartesian_product().map(BTreeMap::from_iter);
            let is_right = iproduct!(choices, &scene.models).any(|(whole, model)| {
                let due = model.rows_with(&self.imports, &|it| whole[&it], name, bundle);
                *self.rows(name, bundle) == due.unwrap_or_default()
            });
            assert!(is_right, "bundle {bundle} of {name} lacks its new blocks");
            self.count(name != scene.table, "new blocks beside a rerun of another table");
            self.count(scene.has_forked, "a reorg beside a rerun");
        }
        let mut causes = status.progress.tables.iter().filter_map(|it| it.waits_for.as_ref());
        self.count(causes.any(|it| it.contains("since")), "a table that waits for a rerun");
    }

    fn check_progress(&mut self, scene: &mut Scene) {
        self.tables = self.product.read();
        for (bundle, known) in scene.makings.iter_mut().enumerate() {
            let fits = |&(is_fixed, version): &(bool, usize)| {
                let rows = scene.models[usize::from(is_fixed)].rows(
                    &scene.versions[version],
                    scene.table,
                    bundle,
                );
                known.iter().any(|it| it.0 <= is_fixed && it.1 <= version)
                    && *self.rows(scene.table, bundle) == rows.unwrap_or_default()
            };
            let now =
                Makings::from_iter(iproduct!([false, true], 0..scene.versions.len()).filter(fits));
            assert!(
                !now.is_empty(),
                "bundle {bundle} of {} has gone back, from one of {known:?}",
                scene.table
            );
            *known = now;
        }
    }

    /// As `run` does before it exits.
    fn catch_up(&mut self, scene: &Scene) {
        writeln!(self.played.commands, "# it catches up").unwrap();
        let tables = vec![scene.table.to_string().parse().unwrap()];
        let request = RefreshRequest { tables, catch_up: true, ..RefreshRequest::default() };
        let mut refresh = self.product.begin_refresh(request).unwrap();
        let runs: usize = (0..4).map(|_| self.product.round(&mut refresh, None).runs.len()).sum();
        self.tables = self.product.read();
        self.count(runs > 0, "a rerun that catches up");
        if scene.is_plain
            && !scene.has_forked
            && scene.refreshes.iter().all(|it| it.0.awaited().is_empty())
        {
            assert_eq!(refresh.status().state, RunState::Done);
            for bundle in 0..BUNDLES {
                let is_fixed =
                    scene.versions.iter().any(|it| self.is_right(it, scene.table, bundle));
                assert!(is_fixed, "bundle {bundle} lacks the fix, though its run is done");
            }
        }
        self.check_stale();
    }
}
