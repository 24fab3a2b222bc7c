//! One column chunk of a column that is not nested: its arrays as values, and its statistics.

use std::ops::Range;

use arrow::array::{Array, ArrayData, ArrayRef, BooleanArray};
use arrow::buffer::NullBuffer;
use arrow::compute::filter;
use arrow::datatypes::DataType;
use parquet::basic::Type;
use parquet::errors::Result;
use parquet::file::statistics::Statistics;
use parquet::schema::types::ColumnDescPtr;

use super::budget::EncodingBudget;
use super::encoder::Encoder;
use super::history::ColumnHistory;
use super::packing::bounds;
use super::row_group::Chunk;
use super::values::{Physical, VECTOR_LEN, ValueBuffer, Values};

pub(super) struct FlatColumn {
    column: ColumnDescPtr,
    physical: Physical,
    pub encoder: Encoder,
    nulls: u64,
    /// Kept for integers, and so for dates, times and short decimals.
    /// Bounds of hashes and amounts cost time, and rule out nothing.
    bounds: Option<(i64, i64)>,
}

impl FlatColumn {
    /// `None` for booleans and nested types.
    pub fn new(
        column: ColumnDescPtr,
        ty: &DataType,
        page_bytes: usize,
        history: ColumnHistory,
    ) -> Option<Self> {
        let physical = match (ty, column.physical_type()) {
            _ if ty.is_nested() => return None,
            (_, Type::BOOLEAN | Type::INT96) => return None,
            (_, Type::INT32) => Physical::Int32,
            (_, Type::INT64) => Physical::Int64,
            (_, Type::FLOAT) => Physical::Fixed(4),
            (_, Type::DOUBLE) => Physical::Fixed(8),
            (_, Type::FIXED_LEN_BYTE_ARRAY) => Physical::Fixed(column.type_length() as usize),
            (_, Type::BYTE_ARRAY) => Physical::Bytes,
        };
        let encoder = Encoder::new(column.clone(), physical, page_bytes, history);
        Some(Self { column, physical, encoder, nulls: 0, bounds: None })
    }

    pub fn write(
        &mut self,
        array: &ArrayRef,
        scratch: &mut ValueBuffer,
        budget: &mut EncodingBudget,
    ) -> Result<()> {
        let (nulls, present) = split_nulls(array)?;
        let present = present.to_data();
        self.nulls += array.null_count() as u64;
        let bounds = match (self.physical, present.data_type()) {
            (Physical::Fixed(_) | Physical::Bytes, _) => None,
            (_, DataType::Decimal128(..)) => {
                let values = present.buffer::<i128>(0)[..present.len()].iter();
                values.clone().min().zip(values.max()).map(|(a, b)| (*a as i64, *b as i64))
            }
            (Physical::Int32, _) => bounds::<i32>(&present.buffer(0)[..present.len()]),
            (Physical::Int64, _) => bounds::<i64>(&present.buffer(0)[..present.len()]),
        };
        let both = self.bounds.into_iter().chain(bounds);
        self.bounds = both.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));

        let mut taken = 0..0;
        for start in (0..array.len()).step_by(VECTOR_LEN) {
            let rows = VECTOR_LEN.min(array.len() - start);
            let nulls = nulls.map(|nulls| nulls.slice(start, rows));
            taken = taken.end..taken.end + rows - nulls.as_ref().map_or(0, NullBuffer::null_count);
            let values = values(self.physical, &present, taken.clone(), scratch);
            self.encoder.add(nulls.as_ref(), values, budget)?;
        }
        self.encoder.end_step();
        Ok(())
    }

    pub fn finish(self, budget: &mut EncodingBudget) -> Result<(Chunk, ColumnHistory)> {
        let (pages, history) = self.encoder.finish(budget)?;
        let ((low, high), nulls) = (self.bounds.unzip(), Some(self.nulls));
        let narrow = |bound: Option<i64>| bound.map(|bound| bound as i32);
        let statistics = match self.physical {
            Physical::Int32 => Statistics::int32(narrow(low), narrow(high), None, nulls, false),
            _ => Statistics::int64(low, high, None, nulls, false),
        };
        let metadata = pages.metadata(self.column).set_statistics(statistics).build()?;
        Ok((Chunk { metadata, pieces: pages.pieces }, history))
    }
}

/// Borrowed from the array where it has them end to end, and otherwise made in `scratch`.
fn values<'a>(
    physical: Physical,
    data: &'a ArrayData,
    rows: Range<usize>,
    scratch: &'a mut ValueBuffer,
) -> Values<'a> {
    let buffers = data.buffers();
    let fixed = |width: usize| {
        &buffers[0][(data.offset() + rows.start) * width..(data.offset() + rows.end) * width]
    };
    match (data.data_type(), physical.width()) {
        (DataType::FixedSizeBinary(width), _) => {
            Values::of_width(*width as usize, fixed(*width as usize))
        }
        (DataType::Binary | DataType::Utf8, _) => {
            Values::from_offsets(&data.buffer(0)[rows.start..=rows.end], &buffers[1])
        }
        (_, None) => Values::from_views(fixed(16).as_chunks().0, &buffers[1..], scratch),
        (DataType::Decimal128(..), Some(width)) => {
            let values = data.buffer::<u128>(0)[rows].iter();
            match physical {
                // Long decimals are big-endian.
                Physical::Fixed(_) => scratch
                    .narrow(width, values.map(|value| value.swap_bytes() >> (128 - 8 * width))),
                _ => scratch.narrow(width, values.copied()),
            }
        }
        (_, Some(width)) => Values::of_width(width, fixed(width)),
    }
}

/// Where an array has nulls, if it has any, and its other values.
pub(super) fn split_nulls(array: &ArrayRef) -> Result<(Option<&NullBuffer>, ArrayRef)> {
    Ok(match array.nulls().filter(|nulls| nulls.null_count() > 0) {
        Some(nulls) => (Some(nulls), filter(array, &BooleanArray::from(nulls.inner().clone()))?),
        None => (None, array.clone()),
    })
}
