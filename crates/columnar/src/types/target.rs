//! A function's output as Iceberg columns. The types follow from types alone, never from data.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef, TimeUnit};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use rebundle_model::Problem;
use rebundle_model::schema::{Column, ColumnType};

use super::UTC;
use super::source::map_parts;

const MAX_DECIMAL_DIGITS: u8 = 38;

/// The columns, without field IDs, that store this output exactly.
pub fn output_columns(output: &Schema) -> Result<Vec<Column>, Problem> {
    columns_of(output.fields(), "")
}

/// As [`output_columns`], for output that must carry a block column. That one is always `long`.
pub fn output_columns_with_block(
    output: &Schema,
    block_column: &str,
) -> Result<Vec<Column>, Problem> {
    let Some((index, field)) = output.column_with_name(block_column) else {
        return Err(Problem::invalid(format!("the output has no block column `{block_column}`"))
            .hint(format!("every row must say which block it is from: return `{block_column}`")));
    };
    if !super::scan_type(field.data_type()).is_integer() {
        let ty = field.data_type();
        return Err(Problem::invalid(format!("block column `{block_column}` is {ty}"))
            .hint("cast it to an integer"));
    }
    let mut columns = output_columns(output)?;
    columns[index].ty = ColumnType::Long;
    Ok(columns)
}

fn columns_of(fields: &Fields, parent: &str) -> Result<Vec<Column>, Problem> {
    let mut seen = HashMap::new();
    let column = |field: &Arc<Field>| {
        let path = format!("{parent}{}", field.name());
        if field.name().is_empty() {
            return Err(Problem::invalid("an output column has no name").hint("name it"));
        }
        // Most readers ignore case, and would take one column for the other.
        if let Some(other) = seen.insert(path.to_lowercase(), path.clone()) {
            return Err(Problem::invalid(format!("the output has both `{other}` and `{path}`"))
                .hint("rename one of them"));
        }
        column_of(field.name(), field.data_type(), &path)
    };
    fields.iter().map(column).collect()
}

fn column_of(name: &str, ty: &DataType, path: &str) -> Result<Column, Problem> {
    Ok(Column::new(name, column_type(ty, path)?))
}

fn column_type(ty: &DataType, path: &str) -> Result<ColumnType, Problem> {
    use DataType::*;
    let refuse = |hint: &str| {
        Problem::invalid(format!("column `{path}` is {ty}, which an Iceberg table cannot store"))
            .hint(hint)
    };
    let child = |name, ty| column_of(name, ty, &format!("{path}.{name}")).map(Box::new);
    Ok(match ty {
        Boolean => ColumnType::Boolean,
        Int8 | Int16 | Int32 | UInt8 | UInt16 => ColumnType::Int,
        Int64 | UInt32 => ColumnType::Long,
        UInt64 => ColumnType::Decimal { precision: 20, scale: 0 },
        Float16 | Float32 => ColumnType::Float,
        Float64 => ColumnType::Double,
        Decimal32(p, s) | Decimal64(p, s) | Decimal128(p, s) | Decimal256(p, s) => {
            // Iceberg has no negative scale, so such a number's trailing zeros become digits.
            let precision = p.saturating_add((*s).min(0).unsigned_abs());
            if precision > MAX_DECIMAL_DIGITS {
                return Err(refuse("decimals hold 38 digits; keep wider numbers as text or bytes"));
            }
            ColumnType::Decimal { precision, scale: (*s).max(0).unsigned_abs() }
        }
        Date32 | Date64 => ColumnType::Date,
        Time32(_) | Time64(_) => ColumnType::Time,
        Timestamp(_, None) => ColumnType::Timestamp,
        Timestamp(_, Some(_)) => ColumnType::Timestamptz,
        Utf8 | LargeUtf8 | Utf8View => ColumnType::String,
        Binary | LargeBinary | BinaryView | FixedSizeBinary(0) => ColumnType::Binary,
        FixedSizeBinary(width) => ColumnType::Fixed(width.unsigned_abs()),
        Dictionary(_, values) => column_type(values, path)?,
        RunEndEncoded(_, values) => column_type(values.data_type(), path)?,
        List(item)
        | LargeList(item)
        | FixedSizeList(item, _)
        | ListView(item)
        | LargeListView(item) => ColumnType::List(child("element", item.data_type())?),
        Map(..) => {
            let (key, value) = map_parts(ty).ok_or_else(|| refuse("use a list of structs"))?;
            ColumnType::Map { key: child("key", key)?, value: child("value", value)? }
        }
        Struct(fields) if fields.is_empty() => return Err(refuse("give it a field, or drop it")),
        Struct(fields) => ColumnType::Struct(columns_of(fields, &format!("{path}."))?),
        Null => return Err(refuse("give it a type, as in `CAST(NULL AS BIGINT)`")),
        Duration(_) | Interval(_) => return Err(refuse("store a count of seconds or days")),
        Union(..) => return Err(refuse("use a struct with a field for each case")),
    })
}

/// Checks that output has the declared columns, in any order, each with the same kind of value.
/// Widths may differ: [`super::conform`] checks every value that might not fit.
pub fn check_fits(output: &Schema, declared: &[Column]) -> Result<(), Problem> {
    let mut differences = Vec::new();
    compare_fields(output.fields(), target_schema(declared).fields(), "", &mut differences);
    if differences.is_empty() {
        return Ok(());
    }
    Err(Problem::invalid(format!(
        "the output's columns differ from the target's: {}",
        differences.join("; ")
    ))
    .hint(
        "add columns with `--evolve-schema`; for any other change, run into a new table and \
         `publish` it",
    ))
}

fn compare_fields(output: &Fields, target: &Fields, parent: &str, differences: &mut Vec<String>) {
    for wanted in target {
        let path = format!("{parent}{}", wanted.name());
        match output.find(wanted.name()) {
            Some((_, field)) => compare(field.data_type(), wanted.data_type(), &path, differences),
            None => differences.push(format!("`{path}` is missing")),
        }
    }
    for field in output.iter().filter(|field| target.find(field.name()).is_none()) {
        differences.push(format!("`{parent}{}` is new", field.name()));
    }
}

fn compare(output: &DataType, target: &DataType, path: &str, differences: &mut Vec<String>) {
    use DataType::*;
    let (from, to) = (super::scan_type(output), super::scan_type(target));
    let fits = match (&from, &to) {
        (Struct(from), Struct(to)) => {
            return compare_fields(from, to, &format!("{path}."), differences);
        }
        (List(from), List(to)) => {
            return compare(from.data_type(), to.data_type(), &format!("{path}[]"), differences);
        }
        (Map(from, _), Map(to, _)) => {
            return compare(from.data_type(), to.data_type(), path, differences);
        }
        (BinaryView, BinaryView) => match (output, target) {
            (FixedSizeBinary(from), FixedSizeBinary(to)) => from == to,
            _ => true,
        },
        (Decimal128(_, from) | Decimal256(_, from), Decimal128(_, to)) => from <= to,
        (Timestamp(_, from), Timestamp(_, to)) => from == to,
        (Null, _) | (Float32, Float64) | (Date64, Date32) | (Time32(_) | Time64(_), Time64(_)) => {
            true
        }
        _ => from == to || from.is_integer() && (to.is_integer() || matches!(to, Decimal128(..))),
    };
    if !fits {
        differences.push(format!("`{path}` is {}, not {}", describe(output), describe(target)));
    }
}

/// A type's name, without the spellings that only Arrow cares about.
pub(super) fn describe(ty: &DataType) -> String {
    match (ty, super::scan_type(ty)) {
        (DataType::FixedSizeBinary(width), _) => format!("fixed[{width}]"),
        (_, DataType::BinaryView) => "binary".to_owned(),
        (_, DataType::Utf8View) => "string".to_owned(),
        (_, DataType::Decimal128(precision, scale) | DataType::Decimal256(precision, scale)) => {
            format!("decimal({precision},{scale})")
        }
        (_, DataType::List(item)) => format!("list<{}>", describe(item.data_type())),
        (_, other) => other.to_string().to_lowercase(),
    }
}

/// The Arrow form of a target's columns, with their field IDs.
pub fn target_schema(columns: &[Column]) -> SchemaRef {
    Arc::new(Schema::new(target_fields(columns)))
}

fn target_fields(columns: &[Column]) -> Fields {
    columns.iter().map(|column| target_field(&column.name, column)).collect()
}

fn target_field(name: &str, column: &Column) -> Field {
    let ty = match &column.ty {
        ColumnType::Boolean => DataType::Boolean,
        ColumnType::Int => DataType::Int32,
        ColumnType::Long => DataType::Int64,
        ColumnType::Float => DataType::Float32,
        ColumnType::Double => DataType::Float64,
        ColumnType::Decimal { precision, scale } => {
            DataType::Decimal128(*precision, scale.cast_signed())
        }
        ColumnType::Date => DataType::Date32,
        ColumnType::Time => DataType::Time64(TimeUnit::Microsecond),
        ColumnType::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
        ColumnType::Timestamptz => DataType::Timestamp(TimeUnit::Microsecond, Some(UTC.into())),
        ColumnType::String => DataType::Utf8View,
        ColumnType::Fixed(width) => DataType::FixedSizeBinary(width.cast_signed()),
        ColumnType::Binary => DataType::BinaryView,
        // The Parquet format prescribes the names inside lists and maps.
        ColumnType::List(element) => DataType::List(Arc::new(target_field("element", element))),
        ColumnType::Map { key, value } => {
            let parts =
                vec![target_field("key", key).with_nullable(false), target_field("value", value)];
            DataType::Map(Arc::new(Field::new_struct("key_value", parts, false)), false)
        }
        ColumnType::Struct(columns) => DataType::Struct(target_fields(columns)),
    };
    let id = HashMap::from([(PARQUET_FIELD_ID_META_KEY.to_owned(), column.id.to_string())]);
    Field::new(name, ty, true).with_metadata(id)
}
