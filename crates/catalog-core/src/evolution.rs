//! How runs change their target's columns.
//!
//! An open only reserves field IDs. Columns appear, and 256-bit types go, in the transaction that
//! swaps in the rows which call for it. So a run that commits nothing changes nothing.

use std::collections::BTreeMap;

use rebundle_model::schema::{Column, ColumnType, Number};
use rebundle_model::{Problem, RunId};

use crate::records::{Content, Run, Schema, Table, TableKind};
use crate::store::Typed;
use crate::{Records, Result, columns, keys, read, runs};

/// The columns that a run writes: the target's and then any new ones, with its own 256-bit types.
pub(crate) fn fit(
    records: &dyn Records,
    table: &mut Table,
    output: &[Column],
    block_column: &str,
    evolve_schema: bool,
) -> Result<Vec<Column>> {
    let name = &table.name;
    let TableKind::Target(target) = &mut table.kind else {
        return Err(Problem::invalid(format!("`{name}` is an imported source, not a target"))
            .hint("runs never write to imported files; give `--into` another name"));
    };
    columns::same_block_column(name, &table.block_column, block_column)?;
    let mut added = columns::added(name, target.columns(), output, evolve_schema)?;
    let mut written = target.columns().to_vec();
    if !added.is_empty() {
        // Runs that add the same column at once share it.
        let uses = records.all(keys::uses(table.id))?;
        let unclosed = runs::load_many(records, uses.iter().map(|it| &it.run))?;
        let writers =
            unclosed.values().map(|(run, _)| &run.opened).filter(|it| it.table == table.id);
        let reserved: Vec<_> = writers.flat_map(|it| &it.columns).collect();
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
        let mut own = own.clone();
        let mut numbers = Vec::new();
        visit(&mut own, &mut |field| numbers.push(field.number));
        let mut numbers = numbers.into_iter();
        visit(column, &mut |field| field.number = numbers.next().flatten());
    }
    Ok(written)
}

/// The table's columns with those that `run` adds, if it adds any.
fn widened(table: &Table, run: &Run) -> Option<Vec<Column>> {
    let TableKind::Target(target) = &table.kind else { return None };
    let is_new = |column: &&Column| target.columns().iter().all(|it| it.id != column.id);
    let added: Vec<_> = run.opened.columns.iter().filter(is_new).cloned().collect();
    (!added.is_empty()).then(|| [target.columns(), &added].concat())
}

/// Why the columns that `run` adds cannot stand beside those that another has added since its open.
pub(crate) fn clash(table: &Table, run: &Run) -> Option<String> {
    let problem = columns::check(&widened(table, run)?, &table.block_column).err()?;
    Some(format!(
        "another run has added columns to `{}`, and with those {}; match the table's columns and \
         run the function again",
        table.name, problem.message
    ))
}

/// Call it once the run's first swap has raised the table's version.
pub(crate) fn add_columns(table: &mut Table, run: &Run) {
    if let (Some(columns), TableKind::Target(target)) = (widened(table, run), &mut table.kind) {
        target.schemas.push(Schema { since: table.version, columns });
    }
}

/// Forgets each 256-bit type that the run whose rows are being swapped in did not give them.
pub(crate) fn keep_shared_numbers(table: &mut Table, maker: &Run) {
    let theirs = numbers(&maker.opened.columns);
    // A column that the run lacks is null in its rows.
    retype(table, |id, now| now.filter(|_| theirs.get(&id).is_none_or(|it| *it == now)));
}

/// Gives each column the 256-bit type that all its rows have, now that `run` has finished.
pub(crate) fn regain_numbers(records: &dyn Records, table: &mut Table, run: &Run) -> Result<()> {
    let TableKind::Target(target) = &table.kind else { return Ok(()) };
    let now = numbers(target.columns());
    let is_lost = |(id, number): (&i32, &Option<Number>)| number.is_some() && now[id].is_none();
    if run.rolls_back.is_none() && !numbers(&run.opened.columns).iter().any(is_lost) {
        return Ok(());
    }
    let held = read::partitions(records, table, table.version, read::EVERY_BUNDLE)?;
    let makers = held.iter().filter_map(|held| maker_of_rows(held.content.as_ref()));
    let mut shared = BTreeMap::new();
    for (maker, _) in runs::load_many(records, makers)?.values() {
        for (id, number) in numbers(&maker.opened.columns) {
            let so_far = shared.entry(id).or_insert(number);
            *so_far = so_far.filter(|_| *so_far == number);
        }
    }
    retype(table, |id, now| shared.get(&id).copied().unwrap_or(now));
    Ok(())
}

/// An empty bundle has no say in a column's type.
pub(crate) fn maker_of_rows(content: Option<&Content>) -> Option<&RunId> {
    content.filter(|it| it.rows() > 0).map(|it| &it.made_by().run)
}

/// By field ID, at every depth.
fn numbers(columns: &[Column]) -> BTreeMap<i32, Option<Number>> {
    let mut numbers = BTreeMap::new();
    for mut column in columns.iter().cloned() {
        visit(&mut column, &mut |field| _ = numbers.insert(field.id, field.number));
    }
    numbers
}

fn retype(table: &mut Table, number: impl Fn(i32, Option<Number>) -> Option<Number>) {
    let TableKind::Target(target) = &mut table.kind else { return };
    for column in &mut target.schemas.last_mut().expect("a target has a schema").columns {
        visit(column, &mut |field| field.number = number(field.id, field.number));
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
