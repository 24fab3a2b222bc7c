//! Hashes rows. A number is the same in any width, and text or bytes only if they are spelt alike.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field};
use arrow::error::ArrowError;
use xxhash_rust::xxh3::xxh3_64;

use crate::value_hashes::{self, mix};

/// For each row, that of its value of this `column`, with the column's name. It is 0 for a null, so
/// a file that lacks a column or a field has the same hashes under any schema.
pub fn of_column(batch: &RecordBatch, column: &Field) -> Result<Vec<u64>, ArrowError> {
    match batch.column_by_name(column.name()) {
        Some(values) => named(values, column),
        None => Ok(vec![0; batch.num_rows()]),
    }
}

/// Adds the hashes of one more column to those of `rows`.
pub fn add(rows: &mut [u64], column: &[u64]) {
    zip(rows, column).for_each(|(row, it)| *row = row.wrapping_add(*it));
}

fn named(values: &ArrayRef, field: &Field) -> Result<Vec<u64>, ArrowError> {
    let name = xxh3_64(field.name().as_bytes());
    let hashes = of_values(values, field.data_type())?;
    Ok(hashes.into_iter().map(|it| it.map_or(0, |it| mix(it, name))).collect())
}

/// Of a struct, only the fields count that it has in the type `like`.
fn of_values(values: &ArrayRef, like: &DataType) -> Result<Vec<Option<u64>>, ArrowError> {
    let unless_null = |hashes: Vec<u64>| {
        hashes.into_iter().enumerate().map(|(at, it)| values.is_valid(at).then_some(it)).collect()
    };
    let of_lists = |offsets: &[i32], items: &ArrayRef, like: &Field| {
        let (first, last) = (offsets[0] as usize, offsets[offsets.len() - 1] as usize);
        let items = of_values(&items.slice(first, last - first), like.data_type())?;
        let list = |ends: &[i32]| {
            let own = &items[ends[0] as usize - first..ends[1] as usize - first];
            own.iter().fold(0, |all, it| mix(it.unwrap_or(0), all))
        };
        Ok(unless_null(offsets.windows(2).map(list).collect()))
    };
    match (values.data_type(), like) {
        (DataType::Struct(_), DataType::Struct(fields)) => {
            let mut rows = vec![0; values.len()];
            for field in fields {
                if let Some(its) = values.as_struct().column_by_name(field.name()) {
                    add(&mut rows, &named(its, field)?);
                }
            }
            Ok(unless_null(rows))
        }
        (DataType::List(_), DataType::List(item)) => {
            let lists = values.as_list::<i32>();
            of_lists(lists.value_offsets(), lists.values(), item)
        }
        (DataType::Map(..), DataType::Map(entry, _)) => {
            let maps = values.as_map();
            of_lists(maps.value_offsets(), &(Arc::new(maps.entries().clone()) as _), entry)
        }
        (DataType::Dictionary(_, ty), _) => of_values(&cast(values, ty)?, like),
        (DataType::Boolean, _) => {
            Ok(values.as_boolean().iter().map(|it| it.map(u64::from)).collect())
        }
        (ty, _) if ty.is_string() => value_hashes::of(&cast(values, &DataType::BinaryView)?),
        _ => value_hashes::of(values),
    }
}
