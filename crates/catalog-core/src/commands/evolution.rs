//! How runs change their target's columns.
//!
//! An open only reserves field IDs. Columns appear, and 256-bit types go, in the transaction that
//! swaps in the rows which call for it. So a run that commits nothing changes nothing. An undo
//! takes back the columns that no rows have any more, and gives the types back.
//!
//! A plain run leaves their order alone. An apply gives them its file's, and the undo of its run takes that back.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use rebundle_model::plan::Dialect;
use rebundle_model::schema::{Column, ColumnKind, ColumnType};
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleSet, Problem, RunId, RunSeq, list_ranges};

use crate::guards::columns;
use crate::lineage::applied;
use crate::lineage::history::History;
use crate::state::records::{Content, Run, Schema, StepKind, Table, TableKind, Target};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::writers::is_one_function;
use crate::state::{keys, load, summaries};
use crate::{Records, Result};

/// The columns that a run writes, in the target's order and then any new ones, with its own 256-bit
/// types. It may lack those of the target that are `left_null`.
pub(crate) fn fit(
    records: &dyn Records,
    table: &mut Table,
    output: &[Column],
    left_null: &[String],
    block_column: &str,
    evolve_schema: bool,
) -> Result<Vec<Column>> {
    let name = &table.name;
    let TableKind::Target(target) = &mut table.kind else {
        return Err(Problem::invalid(format!("`{name}` is an imported source, not a target"))
            .hint("runs never write to imported files; give `--into` another name"));
    };
    columns::same_block_column(name, &table.block_column, block_column)?;
    let mut written = target.columns().to_vec();
    written.retain(|it| !left_null.contains(&it.name));
    let mut added = columns::added(name, &written, output, evolve_schema)?;
    if !added.is_empty() {
        columns::check(&[target.columns(), &added].concat(), block_column)?;
        // Runs that add the same column share it, at once or after an undo has taken it back.
        let uses = records.all(keys::uses(table.id))?;
        let unclosed = load::runs(records, uses.iter().map(|it| &it.run))?;
        let writers =
            unclosed.values().map(|(run, _)| &run.opened).filter(|it| it.table == table.id);
        let earlier = target.schemas.iter().flat_map(|it| &it.columns);
        let reserved: Vec<_> = earlier.chain(writers.flat_map(|it| &it.columns)).collect();
        added.retain(|new| {
            let same = (reserved.iter())
                .find(|it| it.name == new.name && columns::same_type(&it.ty, &new.ty));
            written.extend(same.copied().cloned());
            same.is_none()
        });
        columns::assign_ids(&mut added, &mut target.last_field_id);
        written.extend(added);
    }
    for column in &mut written {
        let own = columns::named(output, &column.name).expect("the output has every column");
        let mut numbers = Vec::new();
        visit(&mut own.clone(), &mut |field| numbers.push(field.kind));
        let mut numbers = numbers.into_iter();
        visit(column, &mut |field| field.kind = numbers.next().flatten());
    }
    Ok(written)
}

/// A column may be left null only in bundles whose rows lack it too, as those of `origin` do.
pub(crate) fn refuse_to_erase(
    records: &dyn Records,
    table: &Table,
    bundles: &BundleSet,
    left_null: &[String],
    origin: Option<&RunId>,
) -> Result<()> {
    if left_null.is_empty() {
        return Ok(());
    }
    // An empty bundle has no values to lose.
    let mut held = summaries::held(records, table.id, bundles)?;
    held.retain(|it| it.rows > 0 && Some(it.maker()) != origin);
    let makers = load::runs(records, held.iter().map(|it| it.maker()))?;
    for column in left_null {
        let has_it = |maker| columns::named(&makers[maker].0.opened.columns, column).is_some();
        let erased =
            BundleSet::covering(held.iter().filter(|it| has_it(it.maker())).map(|it| it.blocks));
        if !erased.is_empty() {
            let each = summaries::split_after(records, table.id, &erased, TableVersion(0))?;
            let erased =
                BundleSet::covering(each.iter().filter(|it| it.rows > 0).map(|it| it.blocks));
            let (name, blocks) = (&table.name, list_ranges(erased.ranges()));
            return Err(Problem::conflict(format!(
                "blocks {blocks} of `{name}` have the column `{column}`, which this run would erase"
            ))
            .hint("leave those `--blocks` out, or run a function that returns the column"));
        }
    }
    Ok(())
}

/// The columns that runs have written, each read once however many bundles it made.
#[derive(Default)]
pub(crate) struct Makers(RefCell<BTreeMap<RunId, Rc<[Column]>>>);

impl Makers {
    fn columns(&self, records: &dyn Records, content: &Content) -> Result<Rc<[Column]>> {
        let (maker, mut known) = (&content.made_by().run, self.0.borrow_mut());
        if !known.contains_key(maker) {
            known.insert(maker.clone(), records.require(&keys::run(maker))?.opened.columns.into());
        }
        Ok(known[maker].clone())
    }

    /// Why the columns of `content` cannot stand beside those that the table has gained meanwhile.
    pub fn clash(
        &self,
        records: &dyn Records,
        table: &Table,
        content: &Content,
    ) -> Result<Option<String>> {
        let widened = widened(table, &self.columns(records, content)?);
        let problem = widened.and_then(|it| columns::check(&it, &table.block_column).err());
        Ok(problem.map(|Problem { message, .. }| {
            format!(
                "another run has added columns to `{}`, and with those {message}; match the \
                 table's columns and run the function again",
                table.name
            )
        }))
    }

    /// Whether the same stored values have other types in these two.
    pub fn differ_in_type(&self, records: &dyn Records, both: [&Content; 2]) -> Result<bool> {
        if both[0].files.is_empty() {
            return Ok(false);
        }
        let [a, b] = both.map(|it| self.columns(records, it).map(|columns| numbers(&columns)));
        let (a, b) = (a?, b?);
        let number = |kind: &Option<ColumnKind>| kind.filter(|it| it.is_type());
        let differ =
            a.iter().any(|(id, kind)| b.get(id).is_some_and(|it| number(it) != number(kind)));
        Ok(differ)
    }

    /// Makes the table fit for `content`, whose swap has just raised its version.
    pub fn admit(&self, records: &dyn Records, table: &mut Table, content: &Content) -> Result<()> {
        let columns = self.columns(records, content)?;
        if let Some(columns) = widened(table, &columns) {
            let since = table.version;
            target_of(table).schemas.push(Schema { since, columns, ordered_by: None });
        }
        if content.rows() > 0 {
            // A column that the run lacks is null in its rows.
            let theirs = numbers(&columns);
            retype(table, |id, now| theirs.get(&id).map_or(now, |it| mixed(now, *it)));
        }
        Ok(())
    }
}

/// The table's columns with those of `columns` that it lacks, if it lacks any.
fn widened(table: &Table, columns: &[Column]) -> Option<Vec<Column>> {
    let TableKind::Target(target) = &table.kind else { return None };
    let is_new = |column: &&Column| target.columns().iter().all(|it| it.id != column.id);
    let added: Vec<_> = columns.iter().filter(is_new).cloned().collect();
    (!added.is_empty()).then(|| [target.columns(), &added].concat())
}

/// Now that `run` has finished, gives each column the 256-bit type that all its rows have. After an
/// undo it also takes back each added column that no bundle has, and the order that an undone run gave them.
pub(crate) fn settle(txn: &mut Txn, table: &mut Table, run: &Run) -> Result<()> {
    let now = numbers(target_of(table).columns());
    let is_lost = |(id, own): (&i32, &Option<_>)| {
        now.get(id).is_some_and(|it| it != own && mixed(*it, *own) == *it)
    };
    let is_undo = run.rolls_back.is_some();
    if !is_undo && !numbers(&run.opened.columns).iter().any(is_lost) {
        return Ok(());
    }
    let held = summaries::current(txn, table)?;
    let makers = load::runs(txn, held.iter().map(|it| it.maker()))?;
    let (id, target) = (table.id, target_of(table));
    let used = makers.values().flat_map(|(maker, _)| &maker.opened.columns);
    let used: Vec<_> = used.chain(&target.schemas[0].columns).map(|it| it.id).collect();
    let mut columns = target.columns().to_vec();
    columns.retain(|it| used.contains(&it.id));
    if is_undo {
        if target.schemas.iter().any(|it| it.ordered_by.is_some()) {
            let mut history = History::load(txn, id)?;
            history.take_effect(run.opened.seq);
            let stands =
                |it: &&Schema| it.ordered_by.is_some_and(|it| history.undoer(it).is_none());
            let order = target.schemas.iter().rfind(stands).into_iter().chain(&target.schemas);
            let order = Vec::from_iter(order.flat_map(|it| &it.columns).map(|it| it.id));
            columns.sort_by_key(|column| order.iter().position(|it| *it == column.id));
        }
        set_columns(txn, table, columns, None)?;
    }

    // An empty bundle has no say in a column's type.
    let with_rows = held.iter().filter(|it| it.rows > 0).map(|it| it.maker());
    let with_rows = with_rows.collect::<BTreeSet<_>>().into_iter().map(|it| &makers[it].0);
    let shared = shared_kinds(txn, with_rows, &now)?;
    retype(table, |id, now| shared.get(&id).copied().unwrap_or(now));
    Ok(())
}

/// By field ID. Frozen rows of an earlier release are never made again, and lack the marks that it did not know.
/// So they take those that this release gives the same function, and in Trino's dialect any `BIGINT`'s.
/// Until it has run their function, they keep the mark of padded digits that a column has `now`.
fn shared_kinds<'a>(
    records: &dyn Records,
    makers: impl Iterator<Item = &'a Run>,
    now: &BTreeMap<i32, Option<ColumnKind>>,
) -> Result<BTreeMap<i32, Option<ColumnKind>>> {
    let (mut present, mut older) = (Vec::new(), Vec::new());
    for Run { opened, .. } in makers {
        let kinds = numbers(&opened.columns);
        match applied::by(records, opened.table, opened.seq)?.pop().map(|it| (*it.recipe).clone()) {
            Some(recipe) if !recipe.has_present_meaning() => older.push((recipe, kinds)),
            recipe => present.push((recipe.unwrap_or_default(), kinds)),
        }
    }
    for (old, kinds) in &mut older {
        if !present.iter().any(|(new, _)| is_one_function(&old.digest, &new.digest)) {
            for (id, kind) in kinds.iter_mut() {
                let doubt = now.get(id).copied().flatten();
                *kind = kind.or(doubt.filter(|it| *it == ColumnKind::PaddedDigits));
            }
        }
        for (new, known) in &present {
            let is_same = is_one_function(&old.digest, &new.digest);
            let holds = |it: &ColumnKind| {
                is_same || old.dialect == Dialect::Trino && *it == ColumnKind::Bigint
            };
            for (id, kind) in kinds.iter_mut() {
                *kind = kind.or(known.get(id).copied().flatten().filter(holds));
            }
        }
    }
    let mut shared = BTreeMap::new();
    for (id, kind) in present.into_iter().chain(older).flat_map(|it| it.1) {
        let so_far = shared.entry(id).or_insert(kind);
        *so_far = mixed(*so_far, kind);
    }
    Ok(shared)
}

/// Puts a target's columns in the order of these `names`, on the word of its last standing run up to this `seq`.
/// Files are read by field ID, so none changes.
pub(crate) fn reorder(
    txn: &mut Txn,
    table: &mut Table,
    names: &[String],
    seq: RunSeq,
) -> Result<()> {
    let history = History::load(txn, table.id)?;
    let Some(run) = history.standing().map(|it| it.0.seq).find(|it| *it <= seq) else {
        return Ok(());
    };
    let mut columns = target_of(table).columns().to_vec();
    columns
        .sort_by_key(|column| names.iter().position(|it| *it == column.name).unwrap_or(usize::MAX));
    set_columns(txn, table, columns, Some(run))
}

fn set_columns(
    txn: &mut Txn,
    table: &mut Table,
    columns: Vec<Column>,
    ordered_by: Option<RunSeq>,
) -> Result<()> {
    if columns != target_of(table).columns() {
        txn.advance(table, StepKind::Columns)?;
        let since = table.version;
        target_of(table).schemas.push(Schema { since, columns, ordered_by });
    }
    Ok(())
}

/// The kind of a column with rows of both. Without a kind, a cast would read hex digits as decimal.
fn mixed(a: Option<ColumnKind>, b: Option<ColumnKind>) -> Option<ColumnKind> {
    use ColumnKind::{BareHex, CutText, HexText, PaddedDigits};
    let mut doubtful = [BareHex, CutText, PaddedDigits, HexText].into_iter();
    doubtful.find(|it| [a, b].contains(&Some(*it))).or(a.filter(|_| a == b))
}

fn target_of(table: &mut Table) -> &mut Target {
    let TableKind::Target(target) = &mut table.kind else { panic!("a run wrote to a source") };
    target
}

/// By field ID, at every depth.
fn numbers(columns: &[Column]) -> BTreeMap<i32, Option<ColumnKind>> {
    let mut numbers = BTreeMap::new();
    for mut column in columns.iter().cloned() {
        visit(&mut column, &mut |field| _ = numbers.insert(field.id, field.kind));
    }
    numbers
}

fn retype(table: &mut Table, number: impl Fn(i32, Option<ColumnKind>) -> Option<ColumnKind>) {
    for column in &mut target_of(table).schemas.last_mut().expect("a target has a schema").columns {
        visit(column, &mut |field| field.kind = number(field.id, field.kind));
    }
}

fn visit(column: &mut Column, each: &mut dyn FnMut(&mut Column)) {
    each(column);
    match &mut column.ty {
        ColumnType::List(element) => visit(element, each),
        ColumnType::Map { key, value } => [key, value].into_iter().for_each(|it| visit(it, each)),
        ColumnType::Struct(fields) => fields.iter_mut().for_each(|it| visit(it, each)),
        _ => {}
    }
}
