//! Reads one top-level column of one row group: the wanted rows, or which rows pass a sieve.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, BooleanBufferBuilder};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{concat, filter};
use arrow::datatypes::{DataType, TimeUnit};
use parquet::basic::Type;
use parquet::errors::Result as ParquetResult;

use super::chunk::ChunkBytes;
use super::footer::guarded;
use super::leaf::Leaf;
use super::pages::Pages;
use super::picker::Picker;
use super::plan::OpenFile;
use super::steps::Steps;
use super::{Sieve, extent};
use crate::Error;
use crate::types::{reversed, scan_type};

/// Until a piece has been decoded, its rows are taken to be this wide.
const ROW_BYTES: usize = 32;

#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub batch_rows: usize,
    /// Decoded bytes for each Parquet column.
    pub leaf_bytes: usize,
}

/// Rows are numbered within the row group. Dropping one of its futures loses nothing.
pub(super) struct ColumnReader {
    file: Arc<OpenFile>,
    decoder: Decoder,
    /// Its place among the file's columns.
    root: usize,
    /// Applied to what [`Steps`] gives.
    convert: fn(ArrayRef) -> ArrayRef,
    /// The next row to decode, and how many the decoder must pass over to reach it.
    row: usize,
    skip: usize,
    picked: VecDeque<Piece>,
    most_bytes: usize,
    passed: BooleanBufferBuilder,
}

enum Decoder {
    Picker(Box<Picker>),
    Steps(Steps),
}

/// Wanted rows, and the memory that their values keep alive.
pub(super) struct Piece {
    pub array: ArrayRef,
    pub bytes: usize,
}

impl Piece {
    fn weight(&self) -> usize {
        self.bytes + size_of::<u128>() * self.array.len()
    }

    pub fn of(rows: &ArrayRef, wanted: &BooleanBuffer) -> ParquetResult<Self> {
        let array = filter(rows, &BooleanArray::new(wanted.clone(), None))?;
        Ok(Self { bytes: array.get_buffer_memory_size(), array })
    }
}

impl ColumnReader {
    pub fn new(
        file: &Arc<OpenFile>,
        group: usize,
        leaf_range: Range<usize>,
        chunks: impl Iterator<Item = ChunkBytes>,
        limits: Limits,
    ) -> Self {
        let (footer, most_bytes) = (&file.footer, limits.leaf_bytes * leaf_range.len());
        let layout = footer.metadata().file_metadata().schema_descr();
        let root = layout.get_column_root_idx(leaf_range.start);
        let ty = scan_type(footer.schema().field(root).data_type());
        let is_bytes = layout.column(leaf_range.start).physical_type() == Type::BYTE_ARRAY
            && matches!(ty, DataType::BinaryView | DataType::Utf8View);
        let metadata = footer.metadata().row_group(group);
        let pages = leaf_range.clone().zip(chunks);
        let mut pages = pages.map(|(leaf, bytes)| Pages::new(bytes, metadata.column(leaf)));
        let decoder = if is_bytes {
            let pages = pages.next().expect("a column has a leaf");
            Decoder::Picker(Box::new(Picker::new(pages, ty, limits)))
        } else {
            let leaves = pages.map(|pages| Leaf::new(pages, has_nanoseconds(&ty))).collect();
            Decoder::Steps(Steps::new(file, group, leaf_range, leaves, limits))
        };
        let (picked, passed) = (VecDeque::new(), BooleanBufferBuilder::new(0));
        let (file, convert) = (file.clone(), std::convert::identity);
        Self { file, decoder, root, convert, row: 0, skip: 0, picked, most_bytes, passed }
    }

    /// Gives each value's bytes in the opposite order, if it is one of these columns.
    pub fn reversing(self, columns: &[String]) -> Self {
        match columns.contains(self.file.footer.schema().field(self.root).name()) {
            true => Self { convert: reversed, ..self },
            false => self,
        }
    }

    /// Passes over the rows before `row`, and waits for some of those up to `end`.
    async fn ready(&mut self, row: usize, end: usize) -> Result<usize, Error> {
        self.skip += row - std::mem::replace(&mut self.row, row);
        let ready = match &mut self.decoder {
            Decoder::Picker(picker) => picker.ready(&mut self.skip).await?,
            Decoder::Steps(steps) => steps.ready(&mut self.skip).await?,
        };
        Ok(ready.min(end - row))
    }

    /// Makes `needed` of the `wanted` rows from `start` on ready to take, or as many as fit but at
    /// least one. Returns how many are ready.
    pub async fn pick(
        &mut self,
        start: usize,
        wanted: &BooleanBuffer,
        needed: usize,
    ) -> Result<usize, Error> {
        let mut rows: usize = self.picked.iter().map(|piece| piece.array.len()).sum();
        if rows >= needed {
            return Ok(rows);
        }
        let mut bytes: usize = self.picked.iter().map(Piece::weight).sum();
        let (end, has_views) = (start + wanted.len(), matches!(self.decoder, Decoder::Picker(_)));
        loop {
            // A piece of views may be the end of a large page, and must not cut the batch short.
            let fits = bytes <= self.most_bytes || has_views && self.picked.len() == 1;
            // A dictionary is costly to bring back into the cache, so it serves rows ahead of need.
            let reads_ahead = has_views && bytes <= self.most_bytes / 2;
            if !(fits && rows < needed || reads_ahead) {
                break;
            }
            let from = self.row.clamp(start, end);
            let rest = wanted.slice(from - start, end - from);
            let Some(gap) = rest.set_indices().next() else { break };
            let rest = rest.slice(gap, self.ready(from + gap, end).await?);
            let rest = rest.slice(0, extent(&rest, needed.max(self.most_bytes / ROW_BYTES)));
            let piece = guarded(&self.file.object.key, || match &mut self.decoder {
                Decoder::Picker(picker) => picker.pick(&rest),
                Decoder::Steps(steps) => Piece::of(&(self.convert)(steps.take(rest.len())), &rest),
            })?;
            (rows, bytes) = (rows + piece.array.len(), bytes + piece.weight());
            self.picked.push_back(piece);
            self.row += rest.len();
        }
        Ok(rows)
    }

    /// The next picked rows, in the file's own type. There must be this many, and at least one.
    pub fn take(&mut self, mut rows: usize) -> Result<ArrayRef, Error> {
        let mut parts = Vec::new();
        while rows > 0 {
            let array = &mut self.picked[0].array;
            let count = rows.min(array.len());
            parts.push(array.slice(0, count));
            (*array, rows) = (array.slice(count, array.len() - count), rows - count);
            self.picked.pop_front_if(|piece| piece.array.is_empty());
        }
        let parts: Vec<_> = parts.iter().map(|part| part.as_ref()).collect();
        concat(&parts).map_err(|error| Error::corrupt(&self.file.object.key, error))
    }

    /// Judges `rows`, which follow those last judged, and keeps the answers for [`Self::passed`].
    pub async fn sift(&mut self, rows: Range<usize>, sieve: &Sieve) -> Result<(), Error> {
        while self.row < rows.end {
            let count = self.ready(self.row.max(rows.start), rows.end).await?;
            let passed = guarded(&self.file.object.key, || match &mut self.decoder {
                Decoder::Picker(picker) => picker.sift(count, sieve),
                Decoder::Steps(steps) => sieve.passing(&(self.convert)(steps.take(count))),
            })?;
            self.passed.append_buffer(&passed);
            self.row += count;
        }
        Ok(())
    }

    pub fn passed(&mut self) -> BooleanBuffer {
        self.passed.finish()
    }
}

/// For a type as a scan gives it.
fn has_nanoseconds(ty: &DataType) -> bool {
    match ty {
        DataType::List(part) | DataType::Map(part, _) => has_nanoseconds(part.data_type()),
        DataType::Struct(parts) => parts.iter().any(|part| has_nanoseconds(part.data_type())),
        other => matches!(other, DataType::Timestamp(TimeUnit::Nanosecond, _)),
    }
}
