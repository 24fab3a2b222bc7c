//! Reads one top-level column of one row group: each route's rows, or which rows pass predicates.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanBufferBuilder, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{cast, concat, take};
use arrow::datatypes::DataType;
use parquet::basic::Type;
use parquet::errors::Result as ParquetResult;

use super::ColumnPredicate;
use super::byte_array::{ByteArrayDecoder, each};
use super::chunk::ChunkBytes;
use super::footer::guarded;
use super::gather::Gather;
use super::leaf::Leaf;
use super::pages::Pages;
use super::plan::OpenFile;
use super::selection::Selection;
use super::spill::SpillFile;
use super::stock::StockDecoder;
use crate::Error;
use crate::types::{dense_type, reversed, scan_type};

/// Until they have been decoded, rows are taken to be this wide.
const ROW_BYTES: usize = 32;

#[derive(Clone, Copy)]
pub(super) struct Limits {
    /// The most rows that the `parquet` crate decodes at once.
    pub step_rows: usize,
    /// Decoded bytes for each Parquet column.
    pub leaf_bytes: usize,
    /// Whether [`ColumnReader::spill`] is to come.
    pub spills: bool,
}

/// Rows are numbered within the row group. Dropping one of its futures loses nothing.
pub(super) struct ColumnReader {
    file: Arc<OpenFile>,
    decoder: Decoder,
    /// Its place among the file's columns.
    root: usize,
    /// Applied to what [`StockDecoder`] gives.
    convert: fn(ArrayRef) -> ArrayRef,
    /// The next row to decode, and how many the decoder must pass over to reach it.
    row: usize,
    skip: usize,
    most_bytes: usize,
    outputs: Vec<Output>,
    passed: Vec<BooleanBufferBuilder>,
}

enum Decoder {
    ByteArray(Box<ByteArrayDecoder>),
    Stock(Box<StockDecoder>),
}

/// One route's rows that have been decoded and not yet taken.
pub(super) struct Output {
    pub route: usize,
    /// Set if values are to be gathered end to end, as this type.
    dense: Option<DataType>,
    /// Each with the memory that its values keep alive.
    arrays: VecDeque<(ArrayRef, usize)>,
    /// The rows after those.
    pub open: Gather,
}

impl Output {
    pub fn is_dense(&self) -> bool {
        self.dense.is_some()
    }

    pub fn push(&mut self, array: ArrayRef, bytes: usize) -> ParquetResult<()> {
        self.close()?;
        let array = self.dense.as_ref().map_or(Ok(array.clone()), |ty| cast(&array, ty))?;
        self.arrays.push_back((array, bytes));
        Ok(())
    }

    /// Adds the route's part of `array`, which holds all of `rows`.
    pub fn select(
        &mut self,
        array: &ArrayRef,
        selection: &Selection,
        rows: Range<usize>,
    ) -> ParquetResult<()> {
        let selected = selection.within(self.route, rows);
        let array = match selected.len() {
            0 => return Ok(()),
            count if count == array.len() => array.clone(),
            _ => take(array, &UInt32Array::from(selected.collect::<Vec<_>>()), None)?,
        };
        let bytes = array.get_buffer_memory_size();
        self.push(array, bytes)
    }

    fn close(&mut self) -> ParquetResult<()> {
        if let Some(ty) = self.dense.as_ref().filter(|_| !self.open.is_empty()) {
            let bytes = self.open.memory();
            self.arrays.push_back((self.open.finish(ty)?, bytes));
        }
        Ok(())
    }

    fn memory(&self) -> usize {
        let views = |array: &ArrayRef| match array.data_type() {
            DataType::BinaryView | DataType::Utf8View => size_of::<u128>() * array.len(),
            _ => 0,
        };
        let closed: usize = self.arrays.iter().map(|(array, bytes)| bytes + views(array)).sum();
        closed + self.open.memory()
    }

    fn take(&mut self, mut rows: usize) -> ParquetResult<ArrayRef> {
        self.close()?;
        let mut parts = Vec::new();
        while rows > 0 {
            let array = &mut self.arrays[0].0;
            let count = rows.min(array.len());
            parts.push(array.slice(0, count));
            (*array, rows) = (array.slice(count, array.len() - count), rows - count);
            self.arrays.pop_front_if(|(array, _)| array.is_empty());
        }
        Ok(concat(&parts.iter().map(|part| part.as_ref()).collect::<Vec<_>>())?)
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
        let is_bytes = !limits.spills
            && layout.column(leaf_range.start).physical_type() == Type::BYTE_ARRAY
            && matches!(ty, DataType::BinaryView | DataType::Utf8View);
        let metadata = footer.metadata().row_group(group);
        let pages = leaf_range.clone().zip(chunks);
        let mut pages = pages.map(|(leaf, bytes)| Pages::new(bytes, metadata.column(leaf)));
        let decoder = if is_bytes {
            let pages = pages.next().expect("a column has a leaf");
            Decoder::ByteArray(Box::new(ByteArrayDecoder::new(pages, ty, limits)))
        } else {
            let leaves = pages.map(|pages| Leaf::new(pages, ty.clone())).collect();
            Decoder::Stock(Box::new(StockDecoder::new(file, group, leaf_range, leaves, limits)))
        };
        let (outputs, passed) = (Vec::new(), Vec::new());
        let (file, convert) = (file.clone(), std::convert::identity);
        Self { file, decoder, root, convert, row: 0, skip: 0, most_bytes, outputs, passed }
    }

    pub fn name(&self) -> &String {
        self.file.footer.schema().field(self.root).name()
    }

    /// Gives each value's bytes in the opposite order, if it is one of these columns.
    pub fn reversing(self, columns: &[String]) -> Self {
        if columns.contains(self.name()) { Self { convert: reversed, ..self } } else { self }
    }

    /// Makes [`Self::read`] decode a route's rows, which it wants as `ty`.
    pub fn serve(&mut self, route: usize, ty: &DataType) {
        let is_dense = matches!(ty, DataType::Binary | DataType::Utf8)
            && matches!(self.decoder, Decoder::ByteArray(_));
        let stored = self.file.footer.schema().field(self.root).data_type();
        let dense = is_dense.then(|| dense_type(&scan_type(stored)));
        self.outputs.push(Output {
            route,
            dense,
            arrays: VecDeque::new(),
            open: Gather::default(),
        });
    }

    /// Decodes all of the column now, and then reads it from `file`.
    pub async fn spill(&mut self, file: &Arc<SpillFile>) -> Result<(), Error> {
        let Decoder::Stock(stock) = &mut self.decoder else { panic!("it was not made to spill") };
        stock.spill(file).await
    }

    /// Passes over the rows before `row`, and waits for some of those up to `end`.
    async fn ready(&mut self, row: usize, end: usize) -> Result<usize, Error> {
        self.skip += row - std::mem::replace(&mut self.row, row);
        let ready = match &mut self.decoder {
            Decoder::ByteArray(decoder) => decoder.ready(&mut self.skip).await?,
            Decoder::Stock(stock) => stock.ready(&mut self.skip).await?,
        };
        Ok(ready.min(end - row))
    }

    /// Decodes the selected rows before `until`, or as many as fit but at least one. Returns the
    /// row before which all are ready to take.
    pub async fn read(&mut self, selection: &Selection, until: usize) -> Result<usize, Error> {
        let has_views = matches!(self.decoder, Decoder::ByteArray(_))
            && !self.outputs.iter().any(Output::is_dense);
        loop {
            let rest = self.row.max(selection.rows.start)..selection.rows.end;
            let gaps =
                self.outputs.iter().map(|it| selection.within(it.route, rest.clone()).next());
            let Some(gap) = gaps.flatten().min() else { return Ok(until) };
            let first = rest.start + gap as usize;
            let bytes: usize = self.outputs.iter().map(Output::memory).sum();
            // An array of views may be the end of a large page, and must not cut the batch short.
            let fits = bytes <= self.most_bytes
                || has_views && self.outputs.iter().all(|output| output.arrays.len() <= 1);
            if first >= until || !fits {
                return Ok(first.min(until));
            }
            // A page is costly to bring back into the cache, so it gives views ahead of need.
            let ahead = if has_views { first + self.most_bytes / ROW_BYTES } else { until };
            let rows = first..first + self.ready(first, ahead.clamp(until, rest.end)).await?;
            self.row += guarded(&self.file.object.key, || match &mut self.decoder {
                Decoder::ByteArray(it) => it.route(rows, until, selection, &mut self.outputs),
                Decoder::Stock(stock) => {
                    let array = (self.convert)(stock.take(rows.len()));
                    let select = |it: &mut Output| it.select(&array, selection, rows.clone());
                    self.outputs.iter_mut().try_for_each(select).map(|()| array.len())
                }
            })?;
        }
    }

    /// A route's next rows, in the file's own type. There must be this many, and at least one.
    pub fn take(&mut self, route: usize, rows: usize) -> Result<ArrayRef, Error> {
        let output = self.outputs.iter_mut().find(|output| output.route == route);
        guarded(&self.file.object.key, || output.expect("the route is served").take(rows))
    }

    /// Judges `rows`, which follow those last judged, and keeps the answers for [`Self::passed`].
    pub async fn test(
        &mut self,
        rows: Range<usize>,
        predicates: &[ColumnPredicate],
    ) -> Result<(), Error> {
        self.passed.resize_with(predicates.len(), || BooleanBufferBuilder::new(rows.len()));
        while self.row < rows.end {
            let count = self.ready(self.row.max(rows.start), rows.end).await?;
            let passed = guarded(&self.file.object.key, || match &mut self.decoder {
                Decoder::ByteArray(decoder) => decoder.test(count, predicates),
                Decoder::Stock(stock) => each(predicates, &(self.convert)(stock.take(count))),
            })?;
            self.passed.iter_mut().zip(passed).for_each(|(all, more)| all.append_buffer(&more));
            self.row += count;
        }
        Ok(())
    }

    /// For each predicate.
    pub fn passed(&mut self) -> impl Iterator<Item = BooleanBuffer> {
        self.passed.drain(..).map(BooleanBufferBuilder::build)
    }
}
