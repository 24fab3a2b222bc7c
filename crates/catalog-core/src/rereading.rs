//! What a redo reads in the place of each table that its run read. It never reads its own change.

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_model::api::runs::Redo;
use rebundle_model::catalog_link::{Open, Opened};
use rebundle_model::schema::Columns;
use rebundle_model::table::TablePin;
use rebundle_model::{BundleId, BundleSet, Problem, RunSeq, TableId, TableName, list_ranges};

use crate::ancestry::{self, Ancestry, Runs, unite};
use crate::history::History;
use crate::lineage::{self, Input};
use crate::records::{Run, Table, TableKind};
use crate::redo::ANOTHER_RUN;
use crate::store::Typed;
use crate::writers::{Application, Writer, hashes, is_one_function};
use crate::{Records, Result, keys, read, stale};

/// The table that a redo's function means by one of its `names`, pinned under that name.
pub(crate) fn source(
    records: &dyn Records,
    redo: &Redo,
    name: &TableName,
    names: &[TableName],
) -> Result<TablePin> {
    let source = Source::load(records, redo, name, names)?;
    let table = source.then.as_ref().map(|then| source.table(then)).transpose()?.flatten();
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
    pin: &TablePin,
    pins: &[TablePin],
    request: &Open,
) -> Result<Input> {
    let names = pins.iter().map(|it| it.name.clone()).collect_vec();
    let source = Source::load(records, redo, &pin.name, &names)?;
    let (origin, then) = (&source.origin, source.reread(pin.id));
    // That version was whole when it was first read, whatever has been undone since.
    let is_as_read = then.is_some_and(|it| it.version == pin.version);
    let now = lineage::input(records, pin, &request.bundles, Some(&request.target), is_as_read)?;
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
        if !changed.is_empty() && source.needs_original(then)? {
            let (name, id, blocks) = (&pin.name, &redo.run, list_ranges(changed.ranges()));
            return Err(Problem::conflict(format!(
                "the earlier `{name}` has changed in blocks {blocks} since run `{id}` read it"
            ))
            .hint(format!("{EXPIRED}; {ANOTHER_RUN}")));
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
}

impl<'a> Source<'a> {
    fn load(
        records: &'a dyn Records,
        redo: &'a Redo,
        name: &'a TableName,
        names: &[TableName],
    ) -> Result<Self> {
        let origin = read::run(records, &redo.run)?;
        let (mut then, mut next) = (None::<Input>, Some(origin.opened.seq));
        while let Some(run) = next
            && let Some(writer) = records.find(&keys::writer(origin.opened.table, run))?
        {
            let is_same = |it: &Input| then.as_ref().is_none_or(|then| then.id == it.id);
            then = lineage::input_named(records, &writer, name, names)?.filter(is_same).or(then);
            next = writer.recipe().filter(|it| it.is_repair).and_then(|it| it.redo_of);
        }
        Ok(Self { records, redo, origin, name, then })
    }

    /// What the origin read of `table`, if this is a repair that reads the same one.
    fn reread(&self, table: TableId) -> Option<&Input> {
        self.then.as_ref().filter(|it| it.id == table && self.redo.repair.is_some())
    }

    /// At the version to read.
    fn table(&self, then: &Input) -> Result<Option<Table>> {
        let read = read::whole_table(self.records, then.id)?;
        if self.needs_original(then)? {
            let read = read.ok_or_else(|| self.twice())?;
            let changed = self.changed(then, &self.present(&read)?, &self.origin.bundles)?;
            let goes_back = !changed.is_empty() && read.retains(then.version);
            return Ok(Some(if goes_back {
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
    /// their place: as a copy that has its original's name, or by way of other tables.
    fn needs_original(&self, then: &Input) -> Result<bool> {
        let own = self.origin.opened.table;
        if self.redo.repair.is_none() || then.id == own {
            return Ok(false);
        } else if stale::is_heir(self.records, own, then)? {
            return Ok(true);
        }
        let Some(now) = then.table_now(self.records)? else { return Ok(false) };
        Ok(now.id == own || self.has_its_change(&self.present(&now)?, &self.origin.bundles)?)
    }

    fn present(&self, table: &Table) -> Result<Input> {
        let pin = TablePin { name: self.name.clone(), ..table.pin() };
        lineage::input(self.records, &pin, &self.origin.bundles, None, true)
    }

    /// Those of `bundles` in which a table has neither the rows that were read nor their repair.
    fn changed(&self, then: &Input, now: &Input, bundles: &BundleSet) -> Result<BundleSet> {
        let history = History::load(self.records, now.id)?;
        let is_repaired = |bundle: &BundleId| {
            let marks = then.mark_of(*bundle).zip(now.mark_of(*bundle));
            marks.map(|(read, held)| (RunSeq(read), RunSeq(held))).is_some_and(|(read, held)| {
                // The run that was read may have kept the rows of the one that marks them.
                let age = history.age(held);
                age < held && (history.age(read)..self.origin.opened.seq).contains(&age)
            })
        };
        let others = bundles.difference(&then.shared_with(now, bundles));
        Ok(others.iter().filter(|it| !is_repaired(it)).collect())
    }

    /// Whether some of `bundles` of a source have the origin's change once more than the rows that
    /// it read. Any run of its function can have made it, in any table.
    fn has_its_change(&self, now: &Input, bundles: &BundleSet) -> Result<bool> {
        let (records, Opened { table: own, seq, .. }) = (self.records, &self.origin.opened);
        let same = self.then.as_ref().map(|it| it.shared_with(now, bundles)).unwrap_or_default();
        let bundles = &bundles.difference(&same);
        let ancestry = now.ancestry.as_ref().filter(|it| it.tables().next().is_some());
        let Some(ancestry) = ancestry.filter(|_| !bundles.is_empty()) else { return Ok(false) };
        let writer = records.find(&keys::writer(*own, *seq))?;
        let earlier = Ancestry::of_runs(records, writer.as_slice())?;
        let mut applications = Vec::new();
        for hash in hashes(&self.origin.digest) {
            applications.extend(records.all(keys::applications(hash))?);
        }
        let by_table: BTreeMap<_, _> =
            applications.into_iter().into_group_map_by(|it| it.table).into_iter().collect();
        for (table, applications) in by_table {
            let marks = ancestry.runs_of(table, bundles);
            if marks.is_empty() {
                continue;
            }
            let marks_then = earlier.runs_of(table, bundles);
            let is_new = match read::whole_table(records, table)? {
                Some(_) => self.is_new_in(&History::load(records, table)?, marks, marks_then)?,
                None => applications.iter().any(|it| {
                    !presumed(it, &marks).difference(&presumed(it, &marks_then)).is_empty()
                }),
            };
            if is_new {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the change lies behind the rows of these runs of a table, and not behind those `then`.
    fn is_new_in(
        &self,
        history: &History,
        now: Vec<(RunSeq, BundleSet)>,
        mut then: Vec<(RunSeq, BundleSet)>,
    ) -> Result<bool> {
        let (Run { opened, digest, bundles, .. }, records) = (&self.origin, self.records);
        let own = (history.table == opened.table).then_some(opened.seq);
        then.extend(own.map(|seq| (seq, bundles.clone())));
        // A redo takes the place of its origin, and makes the change no second time.
        let mut before = Runs::new();
        for (run, its) in ancestry::runs_behind(records, history, then)? {
            unite(&mut before, history.first_origin(run), &its);
        }
        for (run, its) in ancestry::runs_behind(records, history, now)? {
            let had = before.get(&history.first_origin(run));
            let new = its.difference(had.unwrap_or(&BundleSet::default()));
            let (writer, recipe) = (history.get(run), history.recipe(run));
            let is_alike = (is_one_function(&recipe.digest, digest) && !new.is_empty())
                || (own.is_some() && new.intersects(bundles) && self.reruns(history, writer)?);
            if is_alike || own.is_some_and(|own| history.have_one_origin(run, own)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the origin may be a rerun, with another text, of an earlier run from that name into
    /// its table.
    fn reruns(&self, history: &History, writer: &Writer) -> Result<bool> {
        let is_read = |it: &Input| {
            it.name == *self.name || self.then.as_ref().is_some_and(|then| then.id == it.id)
        };
        Ok(history.age(writer.seq) < history.age(self.origin.opened.seq)
            && lineage::inputs(self.records, writer)?.iter().any(is_read))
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

/// Where a run of a purged table may lie behind the rows of others: wherever those are no older.
fn presumed(run: &Application, others: &[(RunSeq, BundleSet)]) -> BundleSet {
    let later = others.iter().filter(|(other, _)| *other >= run.seq);
    BundleSet::covering(later.flat_map(|(_, its)| its.ranges()).copied()).intersection(&run.bundles)
}
