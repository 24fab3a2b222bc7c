//! Matches a run's columns to its target's, and gives new ones their field IDs.
//!
//! A target's columns never change type, so no reader can see mixed types.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::schema::{Column, ColumnType, PARTITION_FIELD};
use rebundle_model::table::NO_BLOCK_COLUMN;
use rebundle_model::{Problem, TableName, size};

use crate::Result;

/// Arrow's scanner adds columns of these names to every file that it reads for pyiceberg.
const SCANNER_COLUMNS: [&str; 4] =
    ["__batch_index", "__filename", "__fragment_index", "__last_in_fragment"];
/// A schema travels as JSON, whose parsers stop at some depth.
const MAX_DEPTH: usize = 32;

/// Refuses output that no target could hold.
pub fn check(columns: &[Column], block_column: &str) -> Result<()> {
    size::check_columns("the output's", &columns, size::MAX_TABLE_COLUMN_BYTES)?;
    if let Some(name) = columns.iter().map(|column| column.name.to_lowercase()).duplicates().next()
    {
        return Err(Problem::invalid(format!("the output has two columns named `{name}`"))
            .hint("give each column its own name; some readers ignore case"));
    }
    if columns.iter().any(|column| column.name.eq_ignore_ascii_case(PARTITION_FIELD)) {
        let message = format!("`{PARTITION_FIELD}` is the name of every table's partition field");
        return Err(Problem::invalid(message).hint("give the column another name"));
    }
    check_readable(columns)?;
    match columns.iter().find(|column| column.name == block_column).map(|column| &column.ty) {
        _ if block_column == NO_BLOCK_COLUMN => Ok(()),
        Some(ColumnType::Int | ColumnType::Long) => Ok(()),
        Some(ty) => Err(Problem::invalid(format!("the block column `{block_column}` is {ty}"))
            .hint("cast it to a whole number")),
        None => Err(Problem::invalid(format!("the output has no block column `{block_column}`"))
            .hint(format!("add `{block_column}` to the output"))),
    }
}

/// Refuses what Iceberg's readers could not load, or would read as something else.
fn check_readable(columns: &[Column]) -> Result<()> {
    let refuse = |message: String, hint: &str| Err(Problem::invalid(message).hint(hint));
    if let Some(Column { name, .. }) =
        columns.iter().find(|it| SCANNER_COLUMNS.contains(&&*it.name))
    {
        return refuse(format!("pyiceberg cannot read a column named `{name}`"), "rename it");
    }
    let mut paths = BTreeSet::new();
    let mut pending = columns.iter().map(|it| (it.name.clone(), &it.ty, 0)).collect_vec();
    while let Some((path, ty, depth)) = pending.pop() {
        if path.contains('\0') {
            let message = format!("readers would cut the name {path:?} short at its zero byte");
            return refuse(message, "rename it");
        }
        if depth > MAX_DEPTH {
            let message = format!("`{path}` is nested more than {MAX_DEPTH} levels deep");
            return refuse(message, "flatten it, or store it as JSON text");
        }
        // Iceberg finds a field by its path with dots, and most readers ignore case.
        if !paths.insert(path.to_lowercase()) {
            let message = format!("the output has two columns or fields whose path is `{path}`");
            return refuse(message, "rename the one that has a dot in its name");
        }
        let children = match ty {
            ColumnType::Decimal { precision, scale } if scale > precision => {
                let message = format!("`{path}` is {ty}, with more places than digits");
                return refuse(message, "give it at least as many digits as places");
            }
            ColumnType::List(element) => vec![("element", &element.ty)],
            ColumnType::Map { key, value } => vec![("key", &key.ty), ("value", &value.ty)],
            ColumnType::Struct(fields) => fields.iter().map(|it| (&*it.name, &it.ty)).collect(),
            _ => Vec::new(),
        };
        pending
            .extend(children.iter().map(|(name, ty)| (format!("{path}.{name}"), *ty, depth + 1)));
    }
    Ok(())
}

/// A target's block column is fixed, since its partitions are defined by it.
pub fn same_block_column(table: &TableName, theirs: &str, ours: &str) -> Result<()> {
    if theirs == ours {
        return Ok(());
    } else if [theirs, ours].contains(&NO_BLOCK_COLUMN) {
        let message = format!("only one of `{table}` and the output has a block column");
        return Err(Problem::invalid(message).hint("run into a new table"));
    }
    Err(Problem::invalid(format!("the block column of `{table}` is `{theirs}`, not `{ours}`"))
        .hint(format!("name the output's block column `{theirs}`, or run into a new table")))
}

/// The columns that `output` adds to the target, or how the two differ. Order does not matter.
pub fn added(
    table: &TableName,
    target: &[Column],
    output: &[Column],
    evolve_schema: bool,
) -> Result<Vec<Column>> {
    let changed: Vec<String> = target
        .iter()
        .filter_map(|Column { name, ty, .. }| match named(output, name) {
            None => Some(format!("- {name}: {ty} (missing from the output)")),
            Some(new) if same_type(&new.ty, ty) => None,
            Some(new) => Some(format!("~ {name}: {ty} in the table, {} in the output", new.ty)),
        })
        .collect();
    let added: Vec<Column> =
        output.iter().filter(|column| named(target, &column.name).is_none()).cloned().collect();
    if changed.is_empty() && (added.is_empty() || evolve_schema) {
        return Ok(added);
    }
    let hint = if changed.is_empty() {
        "add `--evolve-schema` to add the new columns; other bundles will read them as null".into()
    } else {
        format!(
            "match the table's columns, or run into a new table and then \
             `rebundle publish NEW --as {table}`"
        )
    };
    let added = added.iter().map(|new| format!("+ {}: {} (not in the table)", new.name, new.ty));
    let difference = changed.into_iter().chain(added).join("\n  ");
    let message = format!("the output's columns differ from those of `{table}`:\n  {difference}");
    Err(Problem::invalid(message).hint(hint))
}

/// Forgets each 256-bit type of `target` that `output` does not share.
pub fn keep_shared_numbers(target: &mut [Column], output: &[Column]) {
    for column in target {
        let new = named(output, &column.name);
        keep_shared_number(column, new);
    }
}

fn keep_shared_number(column: &mut Column, new: Option<&Column>) {
    use ColumnType::{List, Map, Struct};
    column.kind = column.kind.filter(|_| new.is_some_and(|new| new.kind == column.kind));
    match (&mut column.ty, new.map(|new| &new.ty)) {
        (List(item), Some(List(new))) => keep_shared_number(item, Some(new)),
        (List(item), _) => keep_shared_number(item, None),
        (Map { key, value }, Some(Map { key: new_key, value: new_value })) => {
            keep_shared_number(key, Some(new_key));
            keep_shared_number(value, Some(new_value));
        }
        (Map { key, value }, _) => {
            [key, value].into_iter().for_each(|it| keep_shared_number(it, None))
        }
        (Struct(fields), Some(Struct(new))) => keep_shared_numbers(fields, new),
        (Struct(fields), _) => keep_shared_numbers(fields, &[]),
        _ => {}
    }
}

/// Numbers `columns` and then what is nested in them, as Iceberg's own libraries do.
pub fn assign_ids(columns: &mut [Column], last_id: &mut i32) {
    for column in columns.iter_mut() {
        *last_id += 1;
        column.id = *last_id;
    }
    for column in columns {
        match &mut column.ty {
            ColumnType::List(element) => assign_ids(std::slice::from_mut(element), last_id),
            ColumnType::Map { key, value } => {
                assign_ids(std::slice::from_mut(key), last_id);
                assign_ids(std::slice::from_mut(value), last_id);
            }
            ColumnType::Struct(fields) => assign_ids(fields, last_id),
            _ => {}
        }
    }
}

pub(crate) fn named<'c>(columns: &'c [Column], name: &str) -> Option<&'c Column> {
    columns.iter().find(|column| column.name == name)
}

/// Ignores field IDs, and the names of list elements and map entries, which Iceberg does not keep.
pub(crate) fn same_type(a: &ColumnType, b: &ColumnType) -> bool {
    use ColumnType::{List, Map, Struct};
    match (a, b) {
        (List(a), List(b)) => same_type(&a.ty, &b.ty),
        (Map { key, value }, Map { key: other_key, value: other_value }) => {
            same_type(&key.ty, &other_key.ty) && same_type(&value.ty, &other_value.ty)
        }
        (Struct(a), Struct(b)) => {
            a.len() == b.len()
                && a.iter().zip(b).all(|(a, b)| a.name == b.name && same_type(&a.ty, &b.ty))
        }
        _ => a == b,
    }
}
