//! A batch as a function gets it: without views, which few of pyarrow's kernels take, and which
//! would carry whole pages along.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BinaryViewArray, ByteView, RecordBatch,
    RecordBatchOptions, StringArray, UInt32Array,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, FieldRef, Fields, Schema, SchemaRef};
use arrow::error::ArrowError;

/// The longest value that a view holds itself.
const INLINE_BYTES: usize = 12;
/// Values up to this long are copied as if they were this long, which takes one instruction
/// instead of a call. The next value overwrites the excess.
const STRIDE: usize = 32;

pub fn plain_schema(schema: &Schema) -> SchemaRef {
    Arc::new(Schema::new(schema.fields().iter().map(field).collect::<Fields>()))
}

pub fn plain(batch: &RecordBatch) -> Result<RecordBatch, ArrowError> {
    let schema = plain_schema(batch.schema_ref());
    let columns = batch.columns().iter().zip(schema.fields());
    let columns = columns.map(|(array, field)| column(array, field.data_type()));
    let columns = columns.collect::<Result<_, _>>()?;
    let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(schema, columns, &rows)
}

fn field(viewed: &FieldRef) -> FieldRef {
    let plain = match viewed.data_type() {
        DataType::BinaryView | DataType::LargeBinary => DataType::Binary,
        DataType::Utf8View | DataType::LargeUtf8 => DataType::Utf8,
        DataType::List(item) => DataType::List(field(item)),
        DataType::Map(entries, sorted) => DataType::Map(field(entries), *sorted),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(field).collect()),
        other => other.clone(),
    };
    viewed.as_ref().clone().with_data_type(plain).into()
}

fn column(array: &ArrayRef, plain: &DataType) -> Result<ArrayRef, ArrowError> {
    Ok(match array.data_type() {
        DataType::BinaryView => Arc::new(gather(array.as_binary_view())?),
        DataType::Utf8View => {
            let bytes = gather(&array.as_string_view().clone().to_binary_view())?;
            Arc::new(StringArray::try_from_binary(bytes)?)
        }
        // A slice of a list still has all the values of its whole, which a cast would copy.
        other if other != plain => {
            let rows = UInt32Array::from_iter_values(0..array.len() as u32);
            cast(&take(array, &rows, None)?, plain)?
        }
        _ => Arc::clone(array),
    })
}

/// What Arrow's cast gives, in little over half the time.
fn gather(array: &BinaryViewArray) -> Result<BinaryArray, ArrowError> {
    let Some(nulls) = array.nulls() else { return gather_rows(array, 0..array.len()) };
    gather_rows(array, nulls.valid_indices())
}

fn gather_rows(
    array: &BinaryViewArray,
    valid: impl Iterator<Item = usize>,
) -> Result<BinaryArray, ArrowError> {
    let most = array.lengths().map(|length| length as usize).sum();
    i32::try_from(most).map_err(|_| ArrowError::OffsetOverflowError(most))?;
    let views: &[u128] = array.views();
    let buffers: Vec<&[u8]> = array.data_buffers().iter().map(|buffer| buffer.as_slice()).collect();
    let (mut values, mut offsets) = (Vec::with_capacity(most + STRIDE), vec![0; views.len() + 1]);
    for row in valid {
        let ByteView { length, buffer_index, offset, .. } = views[row].into();
        let length = length as usize;
        let end = values.len() + length;
        if length <= INLINE_BYTES {
            values.extend_from_slice(&views[row].to_le_bytes()[4..]);
        } else {
            let from = &buffers[buffer_index as usize][offset as usize..];
            match from.first_chunk::<STRIDE>() {
                Some(stride) if length <= STRIDE => values.extend_from_slice(stride),
                _ => values.extend_from_slice(&from[..length]),
            }
        }
        values.truncate(end);
        offsets[row + 1] = end as i32;
    }
    if array.null_count() > 0 {
        // A null ends where the value before it does.
        let mut end = 0;
        for offset in &mut offsets {
            end = end.max(*offset);
            *offset = end;
        }
    }
    BinaryArray::try_new(OffsetBuffer::new(offsets.into()), values.into(), array.nulls().cloned())
}

#[cfg(test)]
mod tests {
    use arrow::array::StringViewArray;
    use arrow::compute::nullif;

    use super::*;

    #[test]
    fn values_of_every_length_come_out_as_arrows_cast_gives_them() {
        let text = |length: usize| (0..length).map(|at| ['a', 'é', 'z'][at % 3]).collect();
        let texts: Vec<String> = (0..70).chain((13..70).rev()).map(text).collect();
        let texts: ArrayRef = Arc::new(StringViewArray::from(texts));
        let thirds = (0..texts.len()).map(|row| Some(row % 3 == 0)).collect();
        let holed = nullif(&texts, &thirds).unwrap();
        for texts in [texts.slice(0, 0), holed.slice(5, 99), holed, texts] {
            let bytes = cast(&texts, &DataType::BinaryView).unwrap();
            for (array, plain) in [(texts, DataType::Utf8), (bytes, DataType::Binary)] {
                let (ours, arrows) =
                    (column(&array, &plain).unwrap(), cast(&array, &plain).unwrap());
                assert_eq!(ours.to_data().buffers(), arrows.to_data().buffers());
                assert_eq!(&ours, &arrows);
            }
        }
    }
}
