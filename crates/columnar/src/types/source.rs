//! The types that functions see, whichever way a source's files spell them.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef};
use rebundle_model::Problem;
use rebundle_model::schema::{Columns, SourceColumn};

use super::target::describe;
use super::{LITTLE_ENDIAN, MAX_DEPTH, UTC, WORD, target_schema};

/// The columns that a scan of a table yields. All may hold nulls.
pub fn scan_schema(columns: &Columns) -> Result<SchemaRef, Problem> {
    let fields = match columns {
        Columns::Target(columns) => scan_fields(target_schema(columns).fields()),
        Columns::Imported(columns) => columns
            .iter()
            .map(|SourceColumn { name, ty, .. }| match &**ty {
                LITTLE_ENDIAN | WORD => Ok(Field::new(name, DataType::BinaryView, true)),
                _ if depth(ty) > MAX_DEPTH => Err(Problem::invalid(format!(
                    "column `{name}` is nested more than {MAX_DEPTH} levels deep"
                ))),
                _ => match ty.parse() {
                    Ok(ty) => Ok(Field::new(name, scan_type(&ty), true)),
                    Err(_) => {
                        Err(Problem::invalid(format!("column `{name}` has unknown type {ty}")))
                    }
                },
            })
            .collect::<Result<_, _>>()?,
    };
    Ok(Arc::new(Schema::new(fields)))
}

/// How deeply a type's parentheses are nested, outside its quoted names. Arrow's parser recurses.
fn depth(ty: &str) -> usize {
    let (mut depth, mut deepest, mut quote, mut chars) = (0_usize, 0, None, ty.chars());
    while let Some(char) = chars.next() {
        match (quote, char) {
            (Some(_), '\\') => drop(chars.next()),
            (Some(open), _) => quote = Some(open).filter(|open| *open != char),
            (None, '"' | '\'') => quote = Some(char),
            (None, '(') => depth += 1,
            (None, ')') => depth = depth.saturating_sub(1),
            (None, _) => {}
        }
        deepest = deepest.max(depth);
    }
    deepest
}

/// One spelling for each kind of value, so that a function works on any extractor's files.
pub(crate) fn scan_type(ty: &DataType) -> DataType {
    use DataType::*;
    match ty {
        Binary | LargeBinary | FixedSizeBinary(_) => BinaryView,
        Utf8 | LargeUtf8 => Utf8View,
        Float16 => Float32,
        Decimal32(precision, scale) | Decimal64(precision, scale) => Decimal128(*precision, *scale),
        Timestamp(unit, Some(_)) => Timestamp(*unit, Some(UTC.into())),
        Dictionary(_, values) => scan_type(values),
        RunEndEncoded(_, values) => scan_type(values.data_type()),
        List(item)
        | LargeList(item)
        | FixedSizeList(item, _)
        | ListView(item)
        | LargeListView(item) => DataType::new_list(scan_type(item.data_type()), true),
        Struct(fields) => Struct(scan_fields(fields)),
        Map(..) => match map_parts(ty) {
            Some((key, value)) => map_of(scan_type(key), scan_type(value)),
            None => ty.clone(),
        },
        _ => ty.clone(),
    }
}

/// What a route may ask for in place of a scan's type: its values end to end, with no views.
pub fn dense_type(ty: &DataType) -> DataType {
    match ty {
        DataType::BinaryView => DataType::Binary,
        DataType::Utf8View => DataType::Utf8,
        other => other.clone(),
    }
}

fn scan_fields(fields: &Fields) -> Fields {
    fields
        .iter()
        .map(|field| Field::new(field.name(), scan_type(field.data_type()), true))
        .collect()
}

/// The key and value types of a map.
pub(super) fn map_parts(ty: &DataType) -> Option<(&DataType, &DataType)> {
    let DataType::Map(entries, _) = ty else { return None };
    let DataType::Struct(fields) = entries.data_type() else { return None };
    let [key, value] = &fields[..] else { return None };
    Some((key.data_type(), value.data_type()))
}

fn map_of(key: DataType, value: DataType) -> DataType {
    let parts = vec![Field::new("key", key, false), Field::new("value", value, true)];
    DataType::Map(Arc::new(Field::new_struct("entries", parts, false)), false)
}

/// The columns that hold every file's values exactly, in order of first appearance.
pub fn unify<'a>(
    files: impl IntoIterator<Item = (&'a str, &'a Schema)>,
) -> Result<Vec<SourceColumn>, Problem> {
    // Each column's type so far, and the file that last widened it.
    let mut columns: Vec<(&str, DataType, &str)> = Vec::new();
    for (file, schema) in files {
        for (index, field) in schema.fields().iter().enumerate() {
            let (name, ty) = (field.name().as_str(), scan_type(field.data_type()));
            if schema.fields()[..index].iter().any(|earlier| earlier.name() == name) {
                return Err(Problem::invalid(format!("{file} has two columns named `{name}`")));
            }
            let Some((_, known, origin)) = columns.iter_mut().find(|column| column.0 == name)
            else {
                columns.push((name, ty, file));
                continue;
            };
            let common = common_type(known, &ty).ok_or_else(|| {
                let (known, ty) = (describe(known), describe(&ty));
                Problem::invalid(format!(
                    "column `{name}` is {known} in {origin} but {ty} in {file}"
                ))
                .hint("import the two kinds of file as separate sources, or rewrite one kind")
            })?;
            if common != *known {
                (*known, *origin) = (common, file);
            }
        }
    }
    Ok(columns.into_iter().map(|(name, ty, _)| SourceColumn::new(name, ty.to_string())).collect())
}

fn common_type(a: &DataType, b: &DataType) -> Option<DataType> {
    use DataType::*;
    Some(match (a, b) {
        _ if a == b => a.clone(),
        (Null, other) | (other, Null) => other.clone(),
        _ if a.is_integer() && b.is_integer() => common_integer(a, b)?,
        (Float32, Float64) | (Float64, Float32) => Float64,
        (Timestamp(a, zone), Timestamp(b, other)) if zone == other => {
            Timestamp(*a.max(b), zone.clone())
        }
        (Decimal128(p, s) | Decimal256(p, s), Decimal128(q, t) | Decimal256(q, t)) => {
            let scale = *s.max(t);
            let whole = (i16::from(*p) - i16::from(*s)).max(i16::from(*q) - i16::from(*t));
            match u8::try_from(whole + i16::from(scale)).ok()? {
                precision @ ..=38 => Decimal128(precision, scale),
                precision @ ..=76 => Decimal256(precision, scale),
                _ => return None,
            }
        }
        (List(a), List(b)) => DataType::new_list(common_type(a.data_type(), b.data_type())?, true),
        (Struct(a), Struct(b)) => {
            let mut fields = Vec::new();
            for field in a {
                let other = b.find(field.name()).map_or(&Null, |(_, other)| other.data_type());
                fields.push(Field::new(field.name(), common_type(field.data_type(), other)?, true));
            }
            let added = b.iter().filter(|field| a.find(field.name()).is_none());
            Struct(fields.into_iter().map(Arc::new).chain(added.cloned()).collect())
        }
        _ => {
            let (a, b) = (map_parts(a)?, map_parts(b)?);
            map_of(common_type(a.0, b.0)?, common_type(a.1, b.1)?)
        }
    })
}

fn common_integer(a: &DataType, b: &DataType) -> Option<DataType> {
    if a.is_signed_integer() == b.is_signed_integer() {
        return Some(if a.primitive_width() < b.primitive_width() { b } else { a }.clone());
    }
    let signed_width =
        |ty: &DataType| Some(ty.primitive_width()? << u8::from(ty.is_unsigned_integer()));
    Some(match signed_width(a)?.max(signed_width(b)?) {
        2 => DataType::Int16,
        4 => DataType::Int32,
        // No integer holds both uint64 and int64, and a block column must stay an integer. An import
        // refuses a value of 2^63 or more.
        _ => DataType::Int64,
    })
}
