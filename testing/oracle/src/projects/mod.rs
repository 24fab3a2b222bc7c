//! Seeded histories of edits, applies, stages and switches on a real cluster, with takeovers and late requests.
//!
//! After each move, production must have just the rows that the move allows:
//!
//! - An apply that exits 0 leaves each selected table the rows of a new build (promise 9).
//! - A publish or restore switches all of a stage's tables or none, also for a reader (promise 10).
//! - Nothing is refused without a cause that the manual gives.

mod model;
mod rig;
mod stages;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rebundle_model::api::apply::{ApplyStatus, DryApply, ModelChange, ModelState};
use rebundle_testkit::{Output, numbers};

use self::model::{Files, MODELS, Model, Name, Recipe, SOURCE, Shape, Tables, below, built};
use self::rig::{FAULTS, Fault, Rig};
use self::stages::Stage;

const MOVES: usize = 16;
/// How many kinds of [`Scenes`] there are.
pub const SCENES: usize = 12;

/// The error is a broken promise.
type Verdict = Result<(), String>;
/// How often each scene came up that the histories are meant to reach.
pub type Scenes = BTreeMap<&'static str, u64>;

struct Game {
    rig: Rig,
    chance: ChaCha8Rng,
    serial: i64,
    bundles: u64,
    files: Files,
    recipes: BTreeMap<Name, Recipe>,
    /// What production must have.
    tables: Tables,
    stages: BTreeMap<String, Stage>,
    scenes: Scenes,
}

/// The error has the commands, up to the broken promise.
pub fn play(binary: &Path, seed: u64) -> Result<Scenes, String> {
    let (rig, chance) = (Rig::start(binary), ChaCha8Rng::seed_from_u64(seed));
    let (serial, bundles, files, recipes, tables, stages, scenes) = Default::default();
    let mut game = Game { rig, chance, serial, bundles, files, recipes, tables, stages, scenes };
    match game.play() {
        Ok(()) => Ok(game.scenes),
        Err(broken) => Err(format!("seed {seed}:\n{}BROKEN: {broken}", game.rig.log.borrow())),
    }
}

fn exits(output: Output, code: i32) -> Result<Output, String> {
    if output.code == code { Ok(output) } else { Err(format!("it should exit {code}: {output}")) }
}

fn require_same(what: &str, found: &Tables, right: &Tables) -> Verdict {
    let Some(name) = found.keys().chain(right.keys()).find(|it| found.get(*it) != right.get(*it))
    else {
        return Ok(());
    };
    Err(format!(
        "{what}: `{name}` has {:?}, and should have {:?}",
        found.get(name),
        right.get(name)
    ))
}

impl Game {
    fn play(&mut self) -> Verdict {
        self.import(3);
        MODELS[..MODELS.len() - 1].iter().for_each(|it| self.edit(it));
        self.apply(None)?;
        for _ in 0..MOVES {
            self.make_move()?;
            require_same("after the move", &self.rig.production(), &self.tables)?;
        }
        let late = self.rig.deliver_late_requests();
        self.scenes.insert("a late request", late);
        self.apply(None)?;
        require_same("at the end", &self.rig.production(), &self.tables)?;
        self.check_stages()
    }

    fn make_move(&mut self) -> Verdict {
        let (table, known) = (*MODELS.choose(&mut self.chance).unwrap(), self.any_table());
        match self.chance.random_range(0..27) {
            0..2 => self.import(1),
            2 => self.refresh()?,
            3 => {
                self.import(1);
                self.refresh()?;
            }
            4 => self.run_by_hand(known)?,
            5 => {
                self.edit(table);
                self.apply(None)?;
            }
            6 => {
                self.edit(table);
                self.apply(Some(table))?;
            }
            7 => self.race(known)?,
            8 => self.fail_and_revert(known)?,
            9 => self.fail_in_a_stage(known)?,
            10 => self.drop_stage()?,
            11 => {
                // The change is withdrawn.
                self.write(known, self.recipes[known].model);
                self.apply_stage()?;
            }
            12 => {
                self.rig.deliver_late_requests();
                self.check_stages()?;
            }
            13 => self.apply_beside_the_daily_job(table)?,
            14 => self.overtake_a_switch()?,
            15 => self.select_in_a_stage(known)?,
            _ if self.stages.is_empty() || self.chance.random_bool(0.25) => {
                self.edit(table);
                self.apply_stage()?;
            }
            _ => self.switch()?,
        }
        Ok(())
    }

    fn any_table(&mut self) -> Name {
        self.recipes.keys().copied().choose(&mut self.chance).unwrap()
    }

    fn next(&mut self) -> i64 {
        self.serial += 1;
        self.serial
    }

    fn fault(&mut self) -> Fault {
        *FAULTS
            .choose(&mut self.chance)
            .filter(|_| self.chance.random_bool(0.5))
            .unwrap_or(&Fault::None)
    }

    fn see(&mut self, scene: &'static str) {
        *self.scenes.entry(scene).or_default() += 1;
    }

    fn draw(&mut self, table: Name) -> Model {
        let plus = self.next() * 1000;
        Model::draw(&mut self.chance, table, plus)
    }

    fn edit(&mut self, table: Name) {
        let model = self.draw(table);
        self.write(table, model);
    }

    fn write(&mut self, table: Name, model: Model) {
        self.rig.write(&format!("p/{}.sql", table.replace('.', "/")), &model);
        self.files.insert(table, model);
    }

    fn import(&mut self, more: u64) {
        self.rig.cluster.import_numbers(SOURCE, self.bundles..self.bundles + more);
        self.bundles += more;
        self.rig.note(format_args!("# {SOURCE} has {} bundles", self.bundles));
        self.tables.insert(SOURCE, numbers(0..self.bundles, |n| n).into_iter().collect());
    }

    fn refresh(&mut self) -> Verdict {
        exits(self.rig.run(&format!("refresh {SOURCE} --downstream")), 0)?;
        self.tables =
            built(self.tables.clone(), |name, all| Some(self.recipes.get(name)?.rows(all)));
        Ok(())
    }

    /// On the source, which is never behind the table.
    fn run_by_hand(&mut self, table: Name) -> Verdict {
        let model = Model { input: SOURCE, shape: Shape::Copy, ..self.draw(table) };
        let (old, turn) = (self.recipes[table], Some(self.next()));
        let is_patch = old.model.shape != Shape::RunningTotal && self.chance.random();
        self.rig.write("f.sql", &model);
        let blocks = if is_patch { "--blocks 0:1000" } else { "" };
        exits(self.rig.run(&format!("run f.sql --into {table} {blocks}")), 0)?;
        let recipe = match is_patch {
            true => Recipe { patch: Some(model), turn, ..old },
            false => Recipe { model, patch: None, turn },
        };
        let made = model.rows(&self.tables).into_iter().filter(|it| !is_patch || it.0 < 1000);
        self.tables.get_mut(table).unwrap().extend(made);
        self.recipes.insert(table, recipe);
        Ok(())
    }

    fn is_changed(&self, table: Name) -> bool {
        self.recipes.get(table).is_none_or(|it| !it.is_of(&self.files[table]))
    }

    fn apply(&mut self, select: Option<Name>) -> Verdict {
        let selected = select
            .map_or_else(|| below(&self.files, |_| true), |it| model::selection(&self.files, it));
        let select = select.map(|it| format!("--select {it}")).unwrap_or_default();
        let (id, fault) = (self.next(), self.fault());
        let output = self.rig.run_with(&format!("apply p --id a{id} --json {select}"), fault);
        let status: ApplyStatus = exits(output, 0)?.json();
        let said = status
            .tables
            .iter()
            .map(|it| (it.table.to_string(), it.change != ModelChange::Unchanged));
        let right = selected.iter().map(|it| (it.to_string(), self.is_changed(it)));
        let (said, right) = (BTreeMap::from_iter(said), BTreeMap::from_iter(right));
        if said != right {
            return Err(format!("it calls {said:?} changed, and should call {right:?} so"));
        }
        self.see(if select.is_empty() { "an apply" } else { "an apply of a selection" });
        self.take_files(&selected);
        Ok(())
    }

    /// An apply of these models has succeeded.
    fn take_files(&mut self, selected: &BTreeSet<Name>) {
        for name in selected {
            if self.is_changed(name) {
                let (model, turn) = (self.files[name], Some(self.next()));
                self.recipes.insert(name, Recipe { model, patch: None, turn });
            }
        }
        let rows = |name, all: &_| selected.contains(name).then(|| self.files[name].rows(all));
        self.tables = built(self.tables.clone(), rows);
    }

    /// Two applies at once, of which the later takes a change back.
    fn race(&mut self, table: Name) -> Verdict {
        let (before, id) = (self.files[table], self.next());
        self.edit(table);
        exits(self.rig.run(&format!("apply p --id early{id} --detach")), 0)?;
        self.write(table, before);
        let fault = self.fault();
        exits(self.rig.run_with(&format!("apply p --id late{id}"), fault), 0)?;
        exits(self.rig.run(&format!("wait early{id}")), 0)?;
        let was_changed = self.is_changed(table);
        self.take_files(&below(&self.files, |_| true));
        self.recipes.get_mut(table).unwrap().turn.take_if(|_| !was_changed);
        self.see("a revert that races its change");
        self.require_nothing_left()
    }

    /// An append and a refresh come while an apply works.
    fn apply_beside_the_daily_job(&mut self, table: Name) -> Verdict {
        self.edit(table);
        let (id, all) = (self.next(), below(&self.files, |_| true));
        exits(self.rig.run(&format!("apply p --id a{id} --detach")), 0)?;
        self.take_files(&all);
        let earlier = self.tables.clone();
        self.import(1);
        self.rig.run(&format!("refresh {SOURCE} --downstream --detach --id r{id}"));
        exits(self.rig.run(&format!("wait a{id}")), 0)?;
        // The refresh may be at work still, and only adds blocks.
        let mut found = self.rig.production();
        found
            .iter_mut()
            .for_each(|(name, rows)| rows.retain(|it, _| earlier[name].contains_key(it)));
        require_same("beside a refresh", &found, &earlier)?;
        self.rig.run(&format!("wait r{id}"));
        self.refresh()
    }

    fn require_nothing_left(&self) -> Verdict {
        let dry: DryApply = exits(self.rig.run("apply p --dry-run --json"), 0)?.json();
        let left =
            dry.tables.iter().find(|it| it.change != ModelChange::Unchanged || it.bundles > 0);
        left.map_or(Ok(()), |it| Err(format!("an apply has left work: {it:?}")))
    }

    fn fail_and_revert(&mut self, table: Name) -> Verdict {
        self.apply(None)?;
        let sound = self.files[table];
        let broken = Model { is_broken: true, plus: self.next() * 1000, ..sound };
        self.write(table, broken);
        let output = self.rig.run("apply p --json");
        if output.code != 2 {
            let status: ApplyStatus = exits(output, 1)?.json();
            let stopped = status.tables.iter().filter(|it| it.state != ModelState::Done);
            let stopped = BTreeSet::from_iter(stopped.map(|it| it.table.to_string()));
            if !stopped.iter().eq(&below(&self.files, |it| it == table)) {
                return Err(format!("`{table}` has stopped {stopped:?}"));
            }
            // It may be half rewritten.
            self.recipes.get_mut(table).unwrap().model = broken;
            self.see("a model that fails");
        }
        let mut found = self.rig.production();
        found.insert(table, self.tables[table].clone());
        require_same("beside a model that has failed", &found, &self.tables)?;
        self.write(table, sound);
        self.apply(None)
    }
}
