//! Matches a file's columns with its table's.

use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use rebundle_model::Problem;
use rebundle_model::schema::ColumnType;
use rebundle_model::table::{Constant, Projection};

use super::{unreadable, unsupported};

pub struct TableColumn {
    pub name: String,
    /// None in a table that matches columns by name.
    pub id: Option<i32>,
    /// What files call it, where IDs do not decide. Nothing, if no file's values count.
    pub stored_as: Vec<String>,
    /// Of the structs that it is or holds, through any lists and maps.
    pub fields: Vec<TableColumn>,
}

/// What a column holds if the file lacks it: a partition's value, or a default.
pub struct Fill {
    /// With dots for a struct's field.
    pub column: String,
    pub constant: Result<Constant, Problem>,
}

/// Iceberg and Delta both spell it `decimal(38, 18)`.
pub fn decimal_type(name: &str) -> Option<ColumnType> {
    let digits = name.strip_prefix("decimal(")?.strip_suffix(')')?.split_once(',')?;
    let [precision, scale] = [digits.0, digits.1].map(|it| it.trim().parse().ok());
    Some(ColumnType::Decimal { precision: precision?, scale: scale? })
}

pub fn project(
    file: &str,
    schema: &Schema,
    columns: &[TableColumn],
    mut fills: Vec<Fill>,
) -> Result<Projection, Problem> {
    let (mut projection, mut is_related) = (Projection::default(), false);
    for field in schema.fields() {
        let column = column_of(field, columns);
        if let Some(column) = column {
            name_nested(file, field, column, &mut projection)?;
            fills.retain(|it| !has_path(field, column, &it.column));
            is_related = true;
        }
        let name = column.map(|it| &it.name);
        if name != Some(field.name()) {
            projection.names.insert(field.name().clone(), name.cloned());
        }
    }
    if !is_related {
        return Err(unreadable(
            &file,
            "no field ID or name mapping ties its columns to the table's",
        ));
    }
    projection.constants = fills.into_iter().map(|it| it.constant).collect::<Result<_, _>>()?;
    Ok(projection)
}

fn column_of<'a>(field: &Field, columns: &'a [TableColumn]) -> Option<&'a TableColumn> {
    let id = field.metadata().get(PARQUET_FIELD_ID_META_KEY).and_then(|it| it.parse::<i32>().ok());
    columns.iter().find(|column| match (column.id, id) {
        (Some(ours), Some(theirs)) => ours == theirs,
        (Some(_), None) => column.stored_as.contains(field.name()),
        (None, _) => column.stored_as.iter().any(|it| it.eq_ignore_ascii_case(field.name())),
    })
}

fn has_path(field: &Field, column: &TableColumn, path: &str) -> bool {
    let Some(rest) = path.strip_prefix(&column.name) else { return false };
    let Some(rest) = rest.strip_prefix('.') else { return rest.is_empty() };
    struct_fields(field.data_type())
        .into_iter()
        .any(|inner| column_of(inner, &column.fields).is_some_and(|own| has_path(inner, own, rest)))
}

fn name_nested(
    file: &str,
    field: &Field,
    column: &TableColumn,
    projection: &mut Projection,
) -> Result<(), Problem> {
    for inner in struct_fields(field.data_type()) {
        let refusal = |what| {
            unsupported(format!("{what} (`{}` of `{}`, in {file})", inner.name(), column.name))
        };
        let own =
            column_of(inner, &column.fields).ok_or_else(|| refusal("a dropped nested field"))?;
        if own.name != *inner.name() {
            let id = inner.metadata().get(PARQUET_FIELD_ID_META_KEY);
            let id = id.ok_or_else(|| refusal("a renamed nested field without an ID"))?;
            projection.nested.insert(id.clone(), own.name.clone());
        }
        name_nested(file, inner, own, projection)?;
    }
    Ok(())
}

fn struct_fields(ty: &DataType) -> Vec<&FieldRef> {
    use DataType::*;
    match ty {
        Struct(fields) => fields.iter().collect(),
        List(it) | LargeList(it) | FixedSizeList(it, _) | ListView(it) | LargeListView(it) => {
            struct_fields(it.data_type())
        }
        Map(entries, _) => (struct_fields(entries.data_type()).into_iter())
            .flat_map(|it| struct_fields(it.data_type()))
            .collect(),
        _ => Vec::new(),
    }
}
