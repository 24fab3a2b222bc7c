//! A file's footer, checked so that every count and offset in it can be trusted to be in range.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, SchemaRef};
use bytes::Bytes;
use object_store::ObjectStore;
use parquet::arrow::parquet_to_arrow_schema;
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, ParquetMetaDataReader};
use parquet::file::statistics::Statistics;
use rebundle_model::BlockRange;
use rebundle_model::table::Projection;

use super::object::Object;
use super::projection::{self, Constants};
use crate::Error;
use crate::page_header::schema_depth;
use crate::types::MAX_DEPTH;

/// Enough for the footer of a file with some fifty row groups.
pub(super) const TAIL_BYTES: u64 = 64 << 10;
const MAX_FOOTER_BYTES: u64 = 64 << 20;
/// The footer's length and the magic number.
const TRAILER_BYTES: u64 = 8;

#[derive(Clone, Debug)]
pub struct Footer {
    metadata: Arc<ParquetMetaData>,
    /// One field for each top-level column of the metadata.
    pub(super) stored: SchemaRef,
    schema: SchemaRef,
    constants: Constants,
    crc: u32,
}

impl Footer {
    pub async fn read(
        store: &Arc<dyn ObjectStore>,
        key: &str,
        bytes: u64,
        etag: &str,
    ) -> Result<Self, Error> {
        let (store, key, etag) = (store.clone(), key.to_owned(), etag.to_owned());
        let object = Object { store, key, bytes, etag, counts: Arc::default(), scanned: None };
        Ok(Self::fetch(&object, TAIL_BYTES).await?.0)
    }

    /// Also returns the end of the file, at least `tail_bytes` of it.
    pub(super) async fn fetch(object: &Object, tail_bytes: u64) -> Result<(Self, Bytes), Error> {
        let Object { key, bytes: size, .. } = object;
        let mut tail = match size {
            0 => Bytes::new(),
            _ => object.read(size.saturating_sub(tail_bytes)..*size).await?,
        };
        let needed = Self::length(key, &tail, *size)?;
        if needed > tail.len() as u64 {
            tail = object.read(size - needed..*size).await?;
        }
        Ok((Self::parse(key, &tail, *size)?, tail))
    }

    /// How many of a file's last bytes [`Self::parse`] needs, given at least the last eight.
    pub fn length(key: &str, tail: &[u8], file_bytes: u64) -> Result<u64, Error> {
        let length = match tail.last_chunk() {
            Some(&[a, b, c, d, b'P', b'A', b'R', b'1']) => u32::from_le_bytes([a, b, c, d]),
            Some([.., b'P', b'A', b'R', b'E']) => {
                return Err(Error::corrupt(key, "it is encrypted"));
            }
            _ => {
                return Err(Error::corrupt(
                    key,
                    "it has no footer, so it is cut short or of another format",
                ));
            }
        };
        match u64::from(length) + TRAILER_BYTES {
            length if length > file_bytes => Err(Error::corrupt(key, "its footer is cut short")),
            length if length > MAX_FOOTER_BYTES => Err(Error::TooLarge {
                key: key.to_owned(),
                reason: format!("its footer has {length} bytes; the limit is {MAX_FOOTER_BYTES}"),
            }),
            length => Ok(length),
        }
    }

    /// Reads the footer from a whole file, or from enough of its end.
    pub fn parse(key: &str, tail: &[u8], file_bytes: u64) -> Result<Self, Error> {
        let start = tail.len().checked_sub(Self::length(key, tail, file_bytes)? as usize);
        let start = start.ok_or_else(|| Error::corrupt(key, "its footer is cut short"))?;
        let encoded = &tail[start..tail.len() - TRAILER_BYTES as usize];
        if schema_depth(encoded).map_err(|_| Error::corrupt(key, "its footer is damaged"))?
            > MAX_DEPTH
        {
            let reason = format!("a column is nested more than {MAX_DEPTH} levels deep");
            return Err(Error::corrupt(key, reason));
        }
        let footer = guarded(key, || {
            let metadata = ParquetMetaDataReader::decode_metadata(encoded)?;
            let file = metadata.file_metadata();
            let schema = parquet_to_arrow_schema(file.schema_descr(), file.key_value_metadata())?;
            let crc = crc32fast::hash(&tail[start..]);
            let (metadata, schema) = (Arc::new(metadata), Arc::new(schema));
            Ok(Self { metadata, stored: schema.clone(), schema, constants: Vec::new(), crc })
        })?;
        footer.check(file_bytes).map_err(|reason| Error::corrupt(key, reason))?;
        Ok(footer)
    }

    /// With the columns that the file has in its Iceberg or Delta table, if it is of one.
    pub fn project(mut self, key: &str, projection: Option<&Projection>) -> Result<Self, Error> {
        let Some(projection) = projection else { return Ok(self) };
        guarded(key, || {
            if projection.renames() {
                self.metadata = Arc::new(projection::rename(&self.metadata, projection)?);
                let layout = self.metadata.file_metadata().schema_descr();
                self.stored = Arc::new(parquet_to_arrow_schema(layout, None)?);
            }
            self.constants = projection::constants(projection)?;
            self.schema = projection::visible(&self.stored, &self.constants);
            Ok(self)
        })
    }

    /// One row of a column that only the projection gives the file.
    pub(super) fn constant(&self, column: &str) -> Option<&ArrayRef> {
        self.constants.iter().find(|(name, _)| name == column).map(|(_, value)| value)
    }

    fn check(&self, file_bytes: u64) -> Result<(), &'static str> {
        let mut rows = 0_i128;
        for group in self.metadata.row_groups().iter().filter(|group| group.num_rows() != 0) {
            rows += i128::from(group.num_rows());
            for chunk in group.columns() {
                let repeated = chunk.column_descr().max_rep_level() > 0;
                let extra = chunk.num_values().saturating_sub(group.num_rows());
                if group.num_rows() < 0 || extra < 0 || extra > 0 && !repeated {
                    return Err("a column's values do not match its row group's rows");
                }
                if chunk.file_path().is_some_and(|path| !path.is_empty()) {
                    return Err("its data is in other files");
                }
                let negative = chunk.data_page_offset() < 0 || chunk.compressed_size() <= 0;
                if negative || chunk_range(chunk).end > file_bytes {
                    return Err("a column lies outside the file");
                }
            }
        }
        if rows != i128::from(self.metadata.file_metadata().num_rows()) || rows < 0 {
            return Err("its row groups do not add up to its row count");
        }
        Ok(())
    }

    /// Of all its bytes, the last eight included.
    pub fn crc(&self) -> u32 {
        self.crc
    }

    /// Whether the schema lacks `column` only because its name is damaged there. Each chunk repeats
    /// its column's path, which the decoder skips. `tail` ends with this footer.
    pub(super) fn misspells(&self, column: &str, tail: &[u8]) -> bool {
        let has_chunk = |name: &str| {
            // In Thrift: the next field is a list, of text, whose first item has this length.
            let is_path = |at: &[u8]| {
                at[0] == 0x19
                    && at[1] & 0xf == 8
                    && usize::from(at[2]) == name.len()
                    && at[3..] == *name.as_bytes()
            };
            tail.windows(3 + name.len()).any(is_path)
        };
        self.leaves(column).is_empty()
            && has_chunk(column)
            && !self.stored.fields().iter().all(|field| has_chunk(field.name()))
    }

    /// The columns, as the file or its projection spells them.
    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    pub fn metadata(&self) -> &ParquetMetaData {
        &self.metadata
    }

    pub fn rows(&self) -> u64 {
        self.metadata.file_metadata().num_rows() as u64
    }

    /// The bytes that these columns take in the file.
    pub fn compressed_bytes(&self, columns: impl IntoIterator<Item = impl AsRef<str>>) -> u64 {
        let leaves = columns.into_iter().flat_map(|name| self.leaves(name.as_ref()));
        let groups = self.metadata.row_groups();
        leaves
            .flat_map(|leaf| groups.iter().map(move |group| group.column(leaf).compressed_size()))
            .fold(0, |sum: u64, bytes| sum.saturating_add(bytes.max(0) as u64))
    }

    /// Whether the statistics show only nulls and empty texts in this column.
    pub fn is_blank(&self, column: &str) -> bool {
        let groups = self.metadata.row_groups();
        let mut chunks =
            self.leaves(column).flat_map(|at| groups.iter().map(move |it| it.column(at)));
        self.constant(column).is_none()
            && chunks.all(|chunk| {
                chunk.statistics().is_some_and(|it| {
                    it.null_count_opt() == u64::try_from(chunk.num_values()).ok()
                        || it.max_is_exact() && it.max_bytes_opt().is_some_and(<[u8]>::is_empty)
                })
            })
    }

    /// The blocks that hold every row, if the statistics prove it. They prove nothing for a file
    /// without rows, or one that may have a null or negative block.
    pub fn block_bounds(&self, column: &str) -> Option<BlockRange> {
        let groups = self.metadata.row_groups().iter().enumerate();
        groups
            .filter(|(_, group)| group.num_rows() > 0)
            .map(|(index, _)| self.group_bounds(index, column))
            .reduce(|a, b| {
                let (a, b) = (a?, b?);
                Some(BlockRange { start: a.start.min(b.start), end: a.end.max(b.end) })
            })?
    }

    /// Whether its statistics show that an ordinary block may be in several row groups. Two of a sorted
    /// file share only the block where they meet.
    pub fn shuffles_blocks(&self, column: &str) -> bool {
        let steps = |it: BlockRange| u128::from(it.end - it.start - 1);
        let groups =
            (0..self.metadata.num_row_groups()).flat_map(|it| self.group_bounds(it, column));
        self.block_bounds(column)
            .is_some_and(|all| groups.map(steps).sum::<u128>() > steps(all) * 3 / 2)
    }

    /// As [`Self::block_bounds`], for one row group.
    pub(crate) fn group_bounds(&self, group: usize, column: &str) -> Option<BlockRange> {
        let ty = crate::types::scan_type(self.schema.field_with_name(column).ok()?.data_type());
        let chunk = self.metadata.row_group(group).column(self.leaves(column).next()?);
        let is_whole = ty.is_integer() || matches!(ty, DataType::Decimal128(_, 0));
        let statistics = chunk.statistics().filter(|_| is_whole)?;
        if chunk.column_descr().max_def_level() > 0 && statistics.null_count_opt() != Some(0) {
            return None;
        }
        let (min, max) = match statistics {
            // Old writers ordered unsigned values as signed ones.
            Statistics::Int32(s)
                if ty == DataType::UInt32 && !statistics.is_min_max_deprecated() =>
            {
                (s.min_opt()?.cast_unsigned().into(), s.max_opt()?.cast_unsigned().into())
            }
            Statistics::Int32(s) => (i64::from(*s.min_opt()?), i64::from(*s.max_opt()?)),
            Statistics::Int64(s) => (*s.min_opt()?, *s.max_opt()?),
            Statistics::FixedLenByteArray(s) if !statistics.is_min_max_deprecated() => {
                (block_of(s.min_bytes_opt()?)?, block_of(s.max_bytes_opt()?)?)
            }
            _ => return None,
        };
        (0 <= min && min <= max).then(|| BlockRange { start: min as u64, end: max as u64 + 1 })
    }

    /// Whether it has rows, and its statistics count only nulls in this column, which is not nested.
    pub fn has_only_nulls(&self, column: &str) -> bool {
        let is_flat =
            self.stored.field_with_name(column).is_ok_and(|it| !it.data_type().is_nested());
        let is_null_in = |leaf: usize| {
            self.metadata.row_groups().iter().filter(|it| it.num_rows() > 0).all(|group| {
                let nulls = group.column(leaf).statistics().and_then(Statistics::null_count_opt);
                nulls == Some(group.num_rows() as u64)
            })
        };
        is_flat && self.rows() > 0 && self.leaves(column).next().is_some_and(is_null_in)
    }

    /// The Parquet columns under a top-level one. There are none if the file lacks it.
    pub(crate) fn leaves(&self, column: &str) -> Range<usize> {
        let schema = self.metadata.file_metadata().schema_descr();
        let within = |leaf: &usize| schema.get_column_root(*leaf).name() == column;
        let start = (0..schema.num_columns()).find(within).unwrap_or(schema.num_columns());
        start..start + (start..schema.num_columns()).take_while(within).count()
    }
}

/// A decimal's big-endian bytes, unless it is negative or too large.
fn block_of(decimal: &[u8]) -> Option<i64> {
    let add = |sum: i64, byte: &u8| sum.checked_mul(256)?.checked_add((*byte).into());
    decimal.first().filter(|first| **first < 0x80).and(decimal.iter().try_fold(0, add))
}

/// Where a column chunk lies in its file. Some writers say "no dictionary" with an offset of zero.
pub(super) fn chunk_range(chunk: &ColumnChunkMetaData) -> Range<u64> {
    let data = chunk.data_page_offset();
    let start = chunk.dictionary_page_offset().filter(|at| (1..data).contains(at)).unwrap_or(data);
    start as u64..start as u64 + chunk.compressed_size() as u64
}

/// Runs a decoder of the `parquet` crate, some of which panic on damaged input.
pub(super) fn guarded<T>(
    key: &str,
    decode: impl FnOnce() -> Result<T, ParquetError>,
) -> Result<T, Error> {
    match catch_unwind(AssertUnwindSafe(decode)) {
        Ok(result) => result.map_err(|error| Error::corrupt(key, error)),
        Err(_) => Err(Error::corrupt(key, "it cannot be decoded")),
    }
}
