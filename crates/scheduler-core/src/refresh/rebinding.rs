//! Shows each update of a pass the columns that it would find today, where a repair wants those of its submit.

use itertools::Itertools;
use rebundle_model::plan::{Language, Splitting};
use rebundle_model::replay::ReplayStep;
use rebundle_model::schema::{Column, ColumnType, Columns};
use rebundle_model::slot_link::Checked;
use rebundle_model::table::TablePin;
use rebundle_model::{Problem, RunId};

use super::PreparedPass;

impl PreparedPass {
    /// The places of its updates among its steps.
    pub fn updates(&self) -> std::ops::Range<usize> {
        1..self.pass.steps.len()
    }

    pub fn target_columns(&self) -> &[Column] {
        let Columns::Target(columns) = &self.pass.target.columns else {
            panic!("an import has no recipe")
        };
        columns
    }

    /// A step's run, and those of the target's columns that it made.
    pub fn owed(&self, place: usize) -> (&RunId, Vec<Column>) {
        let is_made =
            |column: &&Column| self.specs[place].columns.iter().any(|it| it.name == column.name);
        (
            &self.pass.steps[place].run,
            self.target_columns().iter().filter(is_made).cloned().collect(),
        )
    }

    /// Gives an update the present columns of its sources, and those of the step before. Returns it,
    /// and whether any differ from those of its submit.
    pub fn show_present(&mut self, place: usize) -> (ReplayStep, bool) {
        let mut step = self.updates[place - 1].clone();
        let present = |read: &TablePin| {
            let planned = self.pass.steps[place].tables.iter().find(|it| it.name == read.name);
            narrowed(planned.unwrap_or(read).clone(), read)
        };
        let mut has_changed = false;
        for source in &mut step.sources {
            let now = match source.is_own {
                true => self.own(place, &source.pin),
                false => present(&source.pin),
            };
            has_changed |= now.columns != source.pin.columns;
            source.readable.versions.iter_mut().for_each(|it| it.pin.clone_from(&now));
            source.pin = now;
        }
        for pin in &mut step.whole {
            let now = present(pin);
            has_changed |= now.columns != pin.columns;
            *pin = now;
        }
        self.updates[place - 1].clone_from(&step);
        (step, has_changed)
    }

    /// An update's own table, as the step before makes it.
    fn own(&self, place: usize, read: &TablePin) -> TablePin {
        let mut pin = TablePin { version: self.pass.target.version, ..read.clone() };
        let Columns::Target(columns) = &mut pin.columns else { panic!("an import was updated") };
        let made = self.rebound.get(&(place - 1)).into_iter().flatten();
        for new in made.filter(|it| !self.pass.steps[place - 1].columns.contains(it)) {
            match columns.iter_mut().find(|it| it.name == new.name) {
                Some(column) => column.clone_from(new),
                None => columns.extend(self.is_sql(place).then(|| new.clone())),
            }
        }
        for new in self.unseen(place).filter(|_| self.is_sql(place)) {
            columns.extend(columns.iter().all(|it| it.name != new.name).then(|| new.clone()));
        }
        pin
    }

    fn is_sql(&self, place: usize) -> bool {
        self.specs[place].function.language == Language::Sql
    }

    /// The target's columns that the step before an update makes, and that its run neither found nor made.
    fn unseen(&self, place: usize) -> impl Iterator<Item = &Column> {
        let (before, spec) = (&self.specs[place - 1], &self.specs[place]);
        let made = self.rebound.get(&(place - 1)).unwrap_or(&before.columns);
        let read = spec.sources.iter().filter(|it| it.id == self.pass.target.id).flat_map(names);
        let known = read.chain(spec.columns.iter().map(|it| &it.name)).collect_vec();
        let is_made = |name| made.iter().any(|it| it.name == name);
        self.target_columns()
            .iter()
            .filter(move |it| is_made(it.name.as_str()) && !known.contains(&&it.name))
    }

    /// Only rows show whether a Python update would pass a new column on, and those are yet to be made.
    pub(super) fn refuse_unseen_columns(&self) -> Result<(), Problem> {
        let mut in_python = self.updates().filter(|it| !self.is_sql(*it));
        let Some((place, column)) = in_python.find_map(|it| Some((it, self.unseen(it).next()?)))
        else {
            return Ok(());
        };
        let (table, run) = (&self.pass.target.name, &self.pass.steps[place].run);
        Err(Problem::conflict(format!(
            "`{table}` has gained the column `{}`, which the Python update `{run}` never saw",
            column.name
        ))
        .hint("run the table's function again with `--evolve-schema`, and then each later update"))
    }

    /// Takes what a step's SQL has been found to make today.
    pub fn rebind(&mut self, place: usize, checked: &Checked) -> Result<(), Problem> {
        if let Some(update) = place.checked_sub(1).map(|it| &self.updates[it]) {
            let sources = update.sources.iter().map(|it| it.pin.clone()).collect_vec();
            let flow = checked.flow.as_ref().filter(|_| self.is_sql(place));
            self.refuse_new_meaning(place, (checked, flow), (&sources, &update.whole))?;
        }
        let (planned, table) = (&self.pass.steps[place], &self.pass.target.name);
        let numbered = |own: &Column| {
            let mut known = self.target_columns().iter().chain(&planned.columns);
            let mut known = known.find(|it| it.name == own.name).cloned().ok_or_else(|| {
                Problem::conflict(format!(
                    "run `{}` would now add the column `{}` to `{table}`, which its updates never saw",
                    planned.run, own.name
                ))
                .hint("run its function again with `--evolve-schema`, and then each later update")
            })?;
            take_kinds(&mut known, own);
            Ok::<_, Problem>(known)
        };
        let mut columns: Vec<_> = checked.columns.iter().map(numbered).try_collect()?;
        columns.sort_by_key(|it| it.id);
        if let Some(update) = place.checked_sub(1).map(|it| &mut self.updates[it]) {
            (update.columns, update.lock) = (columns.clone(), checked.lock.clone());
            update.splitting =
                checked.lock.as_ref().map_or(checked.splitting, |_| Splitting::Never);
        }
        self.rebound.insert(place, columns);
        Ok(())
    }
}

/// Without the columns that it has gained since it was `read`, so that a `*` stands for no more.
fn narrowed(mut pin: TablePin, read: &TablePin) -> TablePin {
    let names = names(read);
    match &mut pin.columns {
        Columns::Imported(columns) => columns.retain(|it| names.contains(&&it.name)),
        Columns::Target(columns) => columns.retain(|it| names.contains(&&it.name)),
    }
    pin
}

pub(super) fn names(pin: &TablePin) -> Vec<&String> {
    match &pin.columns {
        Columns::Imported(columns) => columns.iter().map(|it| &it.name).collect(),
        Columns::Target(columns) => columns.iter().map(|it| &it.name).collect(),
    }
}

fn take_kinds(column: &mut Column, from: &Column) {
    use ColumnType::{List, Map, Struct};
    column.kind = from.kind;
    match (&mut column.ty, &from.ty) {
        (List(item), List(its)) => take_kinds(item, its),
        (Map { key, value }, Map { key: its_key, value: its_value }) => {
            take_kinds(key, its_key);
            take_kinds(value, its_value);
        }
        (Struct(fields), Struct(its)) => {
            fields.iter_mut().zip(its).for_each(|(field, its)| take_kinds(field, its));
        }
        _ => {}
    }
}
