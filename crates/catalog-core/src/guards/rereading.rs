//! What a redo reads in the place of each table that its run read. It never reads its own change.

use itertools::Itertools;
use rebundle_model::api::runs::Redo;
use rebundle_model::catalog_link::{Open, Redoing};
use rebundle_model::schema::Columns;
use rebundle_model::table::TablePin;
use rebundle_model::{
    BundleId, BundleSet, Problem, RunId, RunSeq, TableId, TableName, list_ranges,
};

use crate::guards::redo::ANOTHER_RUN;
use crate::guards::twice::Change;
use crate::lineage::history::History;
use crate::lineage::inputs::{self, Input};
use crate::lineage::stale;
use crate::lineage::writers::{hashes, is_one_function};
use crate::state::keys;
use crate::state::records::{Run, Table, TableKind};
use crate::state::store::Typed;
use crate::views::read;
use crate::{Records, Result};

/// The table that a redo's function means by one of its `names`, pinned under that name.
pub(crate) fn source(
    records: &dyn Records,
    Redoing { redo, bundles, other_digests }: &Redoing,
    name: &TableName,
    names: &[TableName],
) -> Result<TablePin> {
    let source = Source::load(records, redo, other_digests, name, names)?;
    let made = &source.origin.bundles;
    let bundles = &bundles.as_ref().unwrap_or(made).intersection(made);
    let table = source.then.as_ref().map(|then| source.table(then, bundles)).transpose()?.flatten();
    let table = table.map_or_else(|| read::table(records, name), Ok)?;
    let mut pin = TablePin { name: name.clone(), ..table.pin() };
    // A `*` must stand for the same columns, which are not those that the run itself has added.
    if let (Some(then), TableKind::Target(target), Columns::Target(columns)) =
        (source.reread(table.id), &table.kind, &mut pin.columns)
        && let Some(schema) = target.schemas.iter().rfind(|it| it.since <= then.version)
    {
        columns.retain(|column| schema.columns.iter().any(|it| it.id == column.id));
    }
    Ok(pin)
}

/// What a redo reads of a source. Refused if that has its origin's change already.
pub(crate) fn input(
    records: &dyn Records,
    redo: &Redo,
    other_digests: &[String],
    pin: &TablePin,
    pins: &[TablePin],
    request: &Open,
) -> Result<Input> {
    let names = pins.iter().map(|it| it.name.clone()).collect_vec();
    let source = Source::load(records, redo, other_digests, &pin.name, &names)?;
    let (origin, then) = (&source.origin, source.reread(pin.id));
    // That version was whole when it was first read, whatever has been undone since.
    let is_as_read = then.is_some_and(|it| it.version == pin.version);
    let now = inputs::input(records, pin, &request.bundles, Some(&request.target), is_as_read)?;
    // An update's own change is found in the basis, and its repair follows one that was checked.
    let has_its_change = match pin.id == origin.opened.table {
        true if !origin.builds_on_target() => true,
        true if redo.repair.is_some() => false,
        _ => source.has_its_change(&now, &request.bundles)?,
    };
    if has_its_change {
        return Err(source.twice());
    }
    if let Some(then) = then.filter(|_| !is_as_read) {
        let changed = source.changed(then, &now, &request.bundles)?;
        if !changed.is_empty() && source.needs_original(then, &request.bundles)? {
            let (name, id, blocks) = (&pin.name, &redo.run, list_ranges(changed.ranges()));
            return Err(Problem::conflict(format!(
                "the earlier `{name}` has changed in blocks {blocks} since run `{id}` read it"
            ))
            .hint(source.way_on(&request.bundles)?));
        }
    }
    Ok(now)
}

const EXPIRED: &str = "the rows that it read are no longer retained";

/// One of the names that a redo's function reads.
struct Source<'a> {
    records: &'a dyn Records,
    redo: &'a Redo,
    origin: Run,
    name: &'a TableName,
    /// What the origin read under it. For a repair, it is what that one's origin read, if that is
    /// the same table.
    then: Option<Input>,
    other_digests: &'a [String],
}

impl<'a> Source<'a> {
    fn load(
        records: &'a dyn Records,
        redo: &'a Redo,
        other_digests: &'a [String],
        name: &'a TableName,
        names: &[TableName],
    ) -> Result<Self> {
        let origin = read::run(records, &redo.run)?;
        let (mut then, mut next) = (None::<Input>, Some(origin.opened.seq));
        while let Some(run) = next
            && let Some(writer) = records.find(&keys::writer(origin.opened.table, run))?
        {
            let is_same = |it: &Input| then.as_ref().is_none_or(|then| then.id == it.id);
            then = inputs::input_named(records, &writer, name, names)?.filter(is_same).or(then);
            next = writer.recipe().filter(|it| it.is_repair).and_then(|it| it.redo_of);
        }
        Ok(Self { records, redo, origin, name, then, other_digests })
    }

    /// What the origin read of `table`, if this is a repair that reads the same one.
    fn reread(&self, table: TableId) -> Option<&Input> {
        self.then.as_ref().filter(|it| it.id == table && self.redo.repair.is_some())
    }

    /// At the version to read `bundles` in.
    fn table(&self, then: &Input, bundles: &BundleSet) -> Result<Option<Table>> {
        let read = read::whole_table(self.records, then.id)?;
        let is_retained = read.as_ref().is_some_and(|it| it.retains(then.version));
        if self.needs_original(then, bundles)? {
            let Some(read) = read else { return Err(self.gone(bundles)?) };
            let changed = self.changed(then, &self.present(&read)?, bundles)?;
            return Ok(Some(if is_retained && !changed.is_empty() {
                Table { version: then.version, ..read }
            } else {
                read
            }));
        }
        match (read.filter(|it| it.retired.is_none()), then.table_now(self.records)?) {
            (Some(read), Some(now)) if read.id != now.id && self.redo.repair.is_none() => {
                Err(Problem::conflict(format!(
                    "the `{}` that run `{}` read is `{}` now, and another table has its name",
                    self.name, self.redo.run, read.name
                ))
                .hint("give `rebundle run` the function, with the source that you mean"))
            }
            (read, now) => Ok(read.or(now)),
        }
    }

    /// Whether only the rows that were read will do for a repair, since the run's own have taken
    /// their place: as a copy that has its original's name, or by way of other tables. Or since
    /// the update has been run again on `bundles`, and that one's repair is to apply the present rows.
    fn needs_original(&self, then: &Input, bundles: &BundleSet) -> Result<bool> {
        let own = self.origin.opened.table;
        if self.redo.repair.is_none() || then.id == own {
            return Ok(false);
        } else if stale::is_heir(self.records, own, then)? || self.rerun(bundles)?.is_some() {
            return Ok(true);
        }
        let Some(now) = then.table_now(self.records)? else { return Ok(false) };
        Ok(now.id == own || self.has_its_change(&self.present(&now)?, &self.origin.bundles)?)
    }

    /// The newest standing run of the same function on `bundles`, if it is later than the update to repair.
    fn rerun(&self, bundles: &BundleSet) -> Result<Option<RunId>> {
        if self.redo.repair.is_none() || !self.origin.builds_on_target() {
            return Ok(None);
        }
        let Run { opened, .. } = &self.origin;
        let history = History::load(self.records, opened.table)?;
        let mut later =
            history.standing().take_while(|(it, _)| history.age(it.seq) > history.age(opened.seq));
        let found = later.find(|(it, recipe)| {
            is_one_function(&recipe.digest, &self.origin.digest) && it.bundles.intersects(bundles)
        });
        Ok(found.map(|(it, _)| history.get(history.age(it.seq)).run.clone()))
    }

    /// For a repair whose source has been purged.
    fn gone(&self, bundles: &BundleSet) -> Result<Problem> {
        if self.rerun(bundles)?.is_none() {
            return Ok(self.twice());
        }
        let message = format!("the `{}` that run `{}` read is gone", self.name, self.redo.run);
        Ok(Problem::conflict(message).hint(self.way_on(bundles)?))
    }

    /// For a repair whose original rows have expired.
    fn way_on(&self, bundles: &BundleSet) -> Result<String> {
        Ok(match self.rerun(bundles)? {
            Some(rerun) => format!(
                "{EXPIRED}; if run `{rerun}` overwrites that run's change, go on with \
                 `rebundle redo {rerun} {}`, and otherwise {ANOTHER_RUN}",
                bundles.as_options()
            ),
            None => format!("{EXPIRED}; {ANOTHER_RUN}"),
        })
    }

    fn present(&self, table: &Table) -> Result<Input> {
        let pin = TablePin { name: self.name.clone(), ..table.pin() };
        inputs::input(self.records, &pin, &self.origin.bundles, None, true)
    }

    /// Those of `bundles` in which a table has neither the rows that were read nor their repair.
    fn changed(&self, then: &Input, now: &Input, bundles: &BundleSet) -> Result<BundleSet> {
        let history = History::load(self.records, now.id)?;
        let is_repaired = |bundle: &BundleId| {
            let marks = then.mark_of(*bundle).zip(now.mark_of(*bundle));
            marks.map(|(read, held)| (RunSeq(read), RunSeq(held))).is_some_and(|(read, held)| {
                // The run that was read may have kept the rows of the one that marks them.
                let age = history.age(held);
                age < held
                    && (history.age(read)..self.origin.opened.seq).contains(&age)
                    && history.recipe(held).shares_meaning(history.recipe(age))
            })
        };
        let others = bundles.difference(&then.shared_with(now, bundles));
        Ok(others.iter().filter(|it| !is_repaired(it)).collect())
    }

    fn has_its_change(&self, now: &Input, bundles: &BundleSet) -> Result<bool> {
        let Self { records, redo, ref origin, name, ref then, other_digests } = *self;
        let hashes =
            hashes(&origin.digest).chain(other_digests.iter().map(String::as_str)).collect();
        Change { records, redo, origin, name, then: then.as_ref(), hashes }.is_in(now, bundles)
    }

    fn twice(&self) -> Problem {
        Problem::conflict(format!(
            "`{}` now comes from what run `{}` made, or a run like it, and may have its change \
             already, so a redo would apply its function twice",
            self.name, self.redo.run
        ))
        .hint(match self.redo.repair {
            Some(_) => format!("{EXPIRED}; {ANOTHER_RUN}"),
            None => ANOTHER_RUN.into(),
        })
    }
}
