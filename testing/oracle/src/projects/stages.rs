//! The moves that build, switch and drop stages.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use rand::seq::IteratorRandom;
use rebundle_model::api::apply::ApplyStatus;
use rebundle_model::api::stages::{StageState, StageSummary};
use reqwest::Method;
use serde_json::{Value, json};

use super::model::{Files, Model, Name, Recipe, Rows, Tables, below, built, difference, selection};
use super::rig::Fault;
use super::{Game, Verdict, exits, require_same};

#[derive(Clone, Default)]
pub struct Stage {
    files: Files,
    /// None unless its last apply has succeeded.
    rows: Option<Tables>,
    /// The turn of each table of production that it would replace, at its last apply or switch.
    turns: BTreeMap<Name, Option<Option<i64>>>,
    /// While it is published, what it has replaced.
    replaced: Option<BTreeMap<Name, Option<(Recipe, Rows)>>>,
    has_switched: bool,
}

fn staged_name(stage: &str, table: Name) -> String {
    format!("{stage}.{}", table.replace('.', "__"))
}

impl Game {
    fn turns(&self, files: &Files) -> BTreeMap<Name, Option<Option<i64>>> {
        files.keys().map(|it| (*it, self.recipes.get(it).map(|it| it.turn))).collect()
    }

    /// With production's other tables as they are.
    fn build(&self, files: &Files) -> Tables {
        let mut all = built(self.tables.clone(), |name, all| Some(files.get(name)?.rows(all)));
        all.retain(|name, _| files.contains_key(name));
        all
    }

    fn unpublished(&mut self) -> Option<String> {
        let staged = self.stages.iter().filter(|it| it.1.replaced.is_none());
        staged.choose(&mut self.chance).map(|it| it.0.clone())
    }

    /// Gives its name, and what an apply of the present files would make of it.
    fn next_stage(&mut self) -> (String, Stage) {
        let known = self.unpublished().filter(|_| self.chance.random_bool(0.7));
        let name = known.unwrap_or_else(|| format!("pr{}", self.next()));
        let members = below(&self.files, |it| self.is_changed(it));
        let files = Files::from_iter(members.into_iter().map(|it| (it, self.files[it])));
        (name, Stage { turns: self.turns(&files), files, ..Stage::default() })
    }

    pub(super) fn apply_stage(&mut self) -> Verdict {
        let ((name, mut stage), id, fault) = (self.next_stage(), self.next(), self.fault());
        let line = format!("apply p --stage {name} --diff --id a{id} --json");
        let status: ApplyStatus = exits(self.rig.run_with(&line, fault), 0)?.json();
        let rows = self.build(&stage.files);
        let said = status.tables.iter().filter(|it| it.staged_as.is_some());
        let said = said.map(|it| {
            (it.table.to_string(), it.comparison.as_ref().map(|it| (it.added, it.removed)))
        });
        let right = rows
            .iter()
            .map(|(it, new)| (it.to_string(), Some(difference(self.tables.get(it), new))));
        let (said, right) = (BTreeMap::from_iter(said), BTreeMap::from_iter(right));
        if said != right {
            return Err(format!("its diffs are {said:?}, and should be {right:?}"));
        }
        stage.rows = Some(rows);
        let is_again = self.stages.insert(name, stage).is_some();
        self.see(if is_again { "a stage applied again" } else { "a new stage" });
        self.check_stages()
    }

    pub(super) fn fail_in_a_stage(&mut self, table: Name) -> Verdict {
        let sound = self.files[table];
        let broken = Model { is_broken: true, plus: self.next() * 1000, ..sound };
        self.write(table, broken);
        let (name, stage) = self.next_stage();
        let output = self.rig.run(&format!("apply p --stage {name}"));
        self.write(table, sound);
        if output.code != 2 {
            exits(output, 1)?;
            exits(self.rig.run(&format!("publish --stage {name}")), 2)?;
            self.stages.insert(name, stage);
            self.see("a stage that fails");
        }
        Ok(())
    }

    pub(super) fn drop_stage(&mut self) -> Verdict {
        if let Some(name) = self.unpublished() {
            exits(self.rig.run(&format!("drop --stage {name}")), 0)?;
            self.stages.remove(&name);
            self.rig.deliver_late_requests();
        }
        self.check_stages()
    }

    /// An apply of one model must not take others out of a stage.
    pub(super) fn select_in_a_stage(&mut self, table: Name) -> Verdict {
        let Some(name) = self.unpublished() else { return Ok(()) };
        let selected = selection(&self.files, table);
        if self.stages[&name].files.keys().any(|it| !selected.contains(it)) {
            exits(self.rig.run(&format!("apply p --stage {name} --select {table}")), 2)?;
        }
        self.check_stages()
    }

    /// A switch is held up until an apply of its tables has ended, and must then change nothing.
    pub(super) fn overtake_a_switch(&mut self) -> Verdict {
        let with_tables = self.stages.iter().filter(|it| !it.1.files.is_empty());
        let Some((name, stage)) = with_tables.choose(&mut self.chance) else { return Ok(()) };
        let to = if stage.replaced.is_some() { "staged" } else { "published" };
        let (request, id) = (json!({"stage": name, "to": to}), self.next());
        let seq = self.rig.ask(Method::POST, &format!("reservations/s{id}"), &Value::Null)?;
        self.apply(None)?;
        match self.rig.ask(Method::PUT, &format!("switches/s{id}?seq={seq}"), &request) {
            Ok(accepted) => Err(format!("a late switch was accepted: {accepted}")),
            Err(_) => self.check_stages(),
        }
    }

    /// Each is listed, and has the rows that its last apply or switch left it.
    pub(super) fn check_stages(&self) -> Verdict {
        let listed: Vec<StageSummary> = self.rig.cluster.json("stages");
        let listed =
            listed.iter().map(|it| (it.stage.to_string(), it.state == StageState::Published));
        let right = self.stages.iter().map(|it| (it.0.clone(), it.1.replaced.is_some()));
        let (listed, right) = (BTreeMap::from_iter(listed), BTreeMap::from_iter(right));
        if listed != right {
            return Err(format!(
                "these stages are published: {listed:?}, and should be: {right:?}"
            ));
        }
        for (name, stage) in self.stages.iter().filter(|it| it.1.replaced.is_none()) {
            let Some(rows) = &stage.rows else { continue };
            let found = self.rig.read(&rows.keys().copied().collect(), |it| staged_name(name, it));
            require_same(name, &found.map_err(|it| it.to_string())?, rows)?;
        }
        Ok(())
    }

    /// Mostly the switch that a stage is ready for, and sometimes a repeat of its last.
    pub(super) fn switch(&mut self) -> Verdict {
        let name = self.stages.keys().choose(&mut self.chance).unwrap().clone();
        let mut stage = self.stages[&name].clone();
        let is_published = stage.replaced.is_some();
        if self.chance.random_bool(0.1) {
            let verb = if is_published { "publish" } else { "restore" };
            let code = if stage.has_switched { 0 } else { 2 };
            return exits(self.rig.run(&format!("{verb} --stage {name}")), code).map(drop);
        }
        let new: BTreeMap<Name, Option<(Recipe, Rows)>> =
            stage.replaced.clone().unwrap_or_else(|| {
                let (rows, turn) = (self.build(&stage.files), Some(self.next()));
                let recipe = |name| Recipe { model: stage.files[name], patch: None, turn };
                rows.into_iter().map(|(name, rows)| (name, Some((recipe(name), rows)))).collect()
            });
        let mut after = self.tables.clone();
        after.retain(|name, _| !new.contains_key(name));
        after.extend(new.iter().filter_map(|it| Some((*it.0, it.1.clone()?.1))));

        let is_changed = self.turns(&stage.files) != stage.turns;
        let is_in_doubt = self.turns(&stage.files).values().any(|it| *it == Some(None));
        let end = |all: &Tables, name| all.get(name).map(Rows::len);
        let shrinks = !is_published && new.keys().any(|it| end(&after, it) < end(&self.tables, it));
        let is_refused = shrinks || stage.rows.is_none() || is_changed && !is_in_doubt;

        let line = format!("{} --stage {name}", if is_published { "restore" } else { "publish" });
        let (fault, lasting) = (
            self.fault(),
            BTreeSet::from_iter(after.keys().copied().filter(|it| self.tables.contains_key(it))),
        );
        let (output, seen) = self.rig.watching(&lasting, || self.rig.run_with(&line, fault));
        let is_refused = is_refused || is_in_doubt && output.code == 2;
        exits(output, if is_refused { 2 } else { 0 })?;
        let only_lasting =
            |all: &Tables| Tables::from_iter(lasting.iter().map(|it| (*it, all[it].clone())));
        let mut allowed = [&self.tables, &after]
            .map(only_lasting)
            .into_iter()
            .take(if is_refused { 1 } else { 2 });
        if let Some(mix) = seen.iter().find(|it| !allowed.any(|own| own == **it)) {
            return Err(format!("a reader has seen a mix, or gone back: {mix:?}"));
        }
        if is_refused {
            // It may have caught the stage up before a guard refused it.
            if let Some(rows) = stage.rows.as_mut().filter(|_| !is_published) {
                let found =
                    self.rig.read(&rows.keys().copied().collect(), |it| staged_name(&name, it));
                let found = found.map_err(|it| it.to_string())?;
                if found != *rows {
                    require_same(&name, &found, &self.build(&stage.files))?;
                    *rows = found;
                }
            }
            self.stages.insert(name, stage);
            self.see("a switch that is refused");
            return Ok(());
        }

        let old = new.keys().map(|it| (*it, self.recipes.remove(it).zip(self.tables.remove(it))));
        let old = BTreeMap::from_iter(old);
        self.recipes.extend(new.into_iter().filter_map(|it| Some((it.0, it.1?.0))));
        self.tables = after;
        if is_published {
            stage.rows = Some(old.iter().map(|it| (*it.0, it.1.clone().unwrap().1)).collect());
        }
        (stage.replaced, stage.turns) =
            (Some(old).filter(|_| !is_published), self.turns(&stage.files));
        self.stages.insert(name, Stage { has_switched: true, ..stage });
        self.see(if is_published { "a restore" } else { "a publish" });
        if matches!(fault, Fault::Kill(_)) {
            self.see("a switch with a takeover");
        }
        self.check_stages()
    }
}
