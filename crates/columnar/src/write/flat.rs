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

use super::encoder::Encoder;
use super::group::Chunk;
use super::ledger::Ledger;
use super::packing::bounds;
use super::values::{Physical, RUN_VALUES, Values};

pub(super) struct FlatColumn {
    column: ColumnDescPtr,
    physical: Physical,
    pub encoder: Encoder,
    nulls: u64,
    /// Kept for integers only. Bounds of hashes and amounts cost time, and rule out nothing.
    bounds: Option<(i64, i64)>,
}

impl FlatColumn {
    /// `None` for the types that the `parquet` crate is left to write.
    pub fn new(column: ColumnDescPtr, ty: &DataType, page_bytes: usize) -> Option<Self> {
        let physical = match (ty, column.physical_type()) {
            _ if ty.is_nested() => return None,
            (DataType::Decimal128(..), Type::INT32 | Type::INT64) => return None,
            (_, Type::BOOLEAN | Type::INT96) => return None,
            (_, Type::INT32) => Physical::Int32,
            (_, Type::INT64) => Physical::Int64,
            (_, Type::FLOAT) => Physical::Fixed(4),
            (_, Type::DOUBLE) => Physical::Fixed(8),
            (_, Type::FIXED_LEN_BYTE_ARRAY) => Physical::Fixed(column.type_length() as usize),
            (_, Type::BYTE_ARRAY) => Physical::Bytes,
        };
        let encoder = Encoder::new(column.clone(), physical, page_bytes);
        Some(Self { column, physical, encoder, nulls: 0, bounds: None })
    }

    pub fn write(&mut self, array: &ArrayRef, ledger: &mut Ledger) -> Result<()> {
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
        let present = match nulls {
            Some(nulls) => filter(array, &BooleanArray::from(nulls.inner().clone()))?.to_data(),
            None => array.to_data(),
        };
        self.nulls += array.null_count() as u64;
        let bounds = match self.physical {
            Physical::Int32 => bounds::<i32>(&present.buffer(0)[..present.len()]),
            Physical::Int64 => bounds::<i64>(&present.buffer(0)[..present.len()]),
            Physical::Fixed(_) | Physical::Bytes => None,
        };
        let both = self.bounds.into_iter().chain(bounds);
        self.bounds = both.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));

        let mut taken = 0..0;
        for start in (0..array.len()).step_by(RUN_VALUES) {
            let rows = RUN_VALUES.min(array.len() - start);
            let nulls = nulls.map(|nulls| nulls.slice(start, rows));
            taken = taken.end..taken.end + rows - nulls.as_ref().map_or(0, NullBuffer::null_count);
            self.encoder.add(nulls.as_ref(), &self.values(&present, taken.clone()), ledger)?;
        }
        Ok(())
    }

    fn values(&self, data: &ArrayData, rows: Range<usize>) -> Values {
        let plain = |width: usize| {
            let bytes = &data.buffers()[0][(data.offset() + rows.start) * width..];
            Values::of_width(width, bytes[..rows.len() * width].to_vec())
        };
        match (self.physical.width(), data.data_type()) {
            (None, DataType::Binary | DataType::Utf8) => {
                Values::from_offsets(&data.buffer(0)[rows.start..=rows.end], &data.buffers()[1])
            }
            (_, DataType::FixedSizeBinary(width)) => plain(*width as usize),
            (None, _) => Values::from_views(&data.buffer(0)[rows], &data.buffers()[1..]),
            (Some(width), DataType::Decimal128(..)) => {
                let mut bytes = Vec::with_capacity(rows.len() * width);
                for value in &data.buffer::<i128>(0)[rows] {
                    bytes.extend_from_slice(&value.to_be_bytes()[16 - width..]);
                }
                Values::of_width(width, bytes)
            }
            (Some(width), _) => plain(width),
        }
    }

    pub fn finish(self, ledger: &mut Ledger) -> Result<Chunk> {
        let pages = self.encoder.finish(ledger)?;
        let ((low, high), nulls) = (self.bounds.unzip(), Some(self.nulls));
        let narrow = |bound: Option<i64>| bound.map(|bound| bound as i32);
        let statistics = match self.physical {
            Physical::Int32 => Statistics::int32(narrow(low), narrow(high), None, nulls, false),
            _ => Statistics::int64(low, high, None, nulls, false),
        };
        let metadata = pages.metadata(self.column).set_statistics(statistics).build()?;
        Ok(Chunk { metadata, pieces: pages.pieces })
    }
}
