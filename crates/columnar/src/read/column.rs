//! Reads one top-level column of one row group, once for all its tests and routes.
//!
//! The pieces that tests have opened are held until the routes have had their rows from them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanBufferBuilder};
use arrow::buffer::BooleanBuffer;
use arrow::compute::cast;
use arrow::datatypes::DataType;

use super::chunk::ChunkBytes;
use super::demand::{ColumnDemand, Test};
use super::file::OpenFile;
use super::flat::FlatDecoder;
use super::footer::guarded;
use super::leaf::Leaf;
use super::output::{Goal, Output, share_out};
use super::pages::Pages;
use super::piece::{Piece, Values};
use super::selection::{Selection, extent};
use super::spill::SpillFile;
use super::stock::StockDecoder;
use crate::Error;
use crate::io::HasRoom;
use crate::types::{cast_stored, reversed, scan_type};

/// Until they have been decoded, values of no fixed width are taken to be at least this wide.
const VALUE_BYTES: usize = 32;

#[derive(Clone, Copy)]
pub(super) struct Limits {
    /// The most rows that the `parquet` crate decodes at once.
    pub step_rows: usize,
    /// And the bytes that it should, for each Parquet column.
    pub leaf_bytes: usize,
    /// Whether [`ColumnReader::spill`] is to come.
    pub spills: bool,
    pub has_room: HasRoom,
}

/// Rows are numbered within the row group. Dropping one of its futures loses nothing.
pub(super) struct ColumnReader {
    file: Arc<OpenFile>,
    decoder: Decoder,
    /// Its place among the file's columns.
    root: usize,
    /// What it costs to decode: its bytes, once they are decompressed.
    pub cost: usize,
    /// Applied to what [`StockDecoder`] gives.
    convert: fn(ArrayRef) -> ArrayRef,
    /// The next row to decode, and how many the decoder must pass over to reach it.
    row: usize,
    skip: usize,
    /// They have every row that may yet be wanted, of those before the next to decode.
    held: VecDeque<Piece>,
    /// The outputs have had all their rows before this one.
    given: usize,
    outputs: Vec<Output>,
}

enum Decoder {
    Flat(Box<FlatDecoder>),
    Stock(Box<StockDecoder>),
}

impl ColumnReader {
    pub fn new(
        file: &Arc<OpenFile>,
        group: usize,
        ColumnDemand { leaves, outputs, .. }: &ColumnDemand,
        chunks: impl Iterator<Item = ChunkBytes>,
        limits: Limits,
    ) -> Self {
        let layout = file.footer.metadata().file_metadata().schema_descr();
        let root = layout.get_column_root_idx(leaves.start);
        let ty = scan_type(file.footer.stored.field(root).data_type());
        let is_flat =
            !limits.spills && FlatDecoder::suits(layout.column(leaves.start).physical_type(), &ty);
        let metadata = file.footer.metadata().row_group(group);
        let bytes = |leaf| metadata.column(leaf).uncompressed_size().clamp(0, 1 << 40) as usize;
        let cost: usize = leaves.clone().map(bytes).sum();
        let width = VALUE_BYTES.max(cost / metadata.num_rows() as usize);
        let width = ty.primitive_width().unwrap_or(width);
        let output = |wanted| Output::new(wanted, is_flat.then_some(&ty), width);
        let outputs = outputs.iter().cloned().map(output).collect();
        let mut pages = leaves.clone().zip(chunks).peekable();
        let row = pages.peek().and_then(|it| it.1.cut.as_ref()).map_or(0, |it| it.first_row);
        let mut pages =
            pages.map(|(leaf, bytes)| Pages::new(bytes, metadata.column(leaf), limits.has_room));
        let decoder = if is_flat {
            let pages = pages.next().expect("a column has a leaf");
            Decoder::Flat(Box::new(FlatDecoder::new(pages, ty, limits.step_rows)))
        } else {
            let each = pages.map(|pages| Leaf::new(pages, ty.clone())).collect();
            Decoder::Stock(Box::new(StockDecoder::new(file, group, leaves.clone(), each, limits)))
        };
        let (file, convert, held) = (file.clone(), std::convert::identity, VecDeque::new());
        Self { file, decoder, root, cost, convert, row, skip: 0, held, given: 0, outputs }
    }

    fn name(&self) -> &String {
        self.file.footer.stored.field(self.root).name()
    }

    /// Gives each value's bytes in the opposite order, if it is one of these columns.
    pub fn reversing(self, columns: &[String]) -> Self {
        if columns.contains(self.name()) { Self { convert: reversed, ..self } } else { self }
    }

    /// Decodes all of the column now, and then reads it from `file`.
    pub async fn spill(&mut self, file: &Arc<SpillFile>) -> Result<(), Error> {
        let Decoder::Stock(stock) = &mut self.decoder else { panic!("it was not made to spill") };
        stock.spill(file).await
    }

    pub fn held_memory(&self) -> usize {
        self.held.iter().map(Piece::memory).sum()
    }

    pub fn output_memory(&self) -> usize {
        self.outputs.iter().map(Output::memory).sum()
    }

    /// About what its outputs will take for `rows`.
    pub fn expected_memory(&self, selection: &Selection, rows: &Range<usize>) -> usize {
        let bytes = |it: &Output| it.width * selection.within(it.wanted.lane, rows.clone()).len();
        self.outputs.iter().map(bytes).sum()
    }

    /// Passes over the rows before these, and holds one piece of them.
    async fn decode(&mut self, rows: Range<usize>) -> Result<(), Error> {
        self.skip += rows.start - std::mem::replace(&mut self.row, rows.start);
        let ready = match &mut self.decoder {
            Decoder::Flat(flat) => flat.ready(&mut self.skip).await?,
            Decoder::Stock(stock) => stock.ready(&mut self.skip).await?,
        };
        let count = ready.min(rows.len());
        let values = guarded(&self.file.object.key, || match &mut self.decoder {
            Decoder::Flat(flat) => flat.take(count),
            Decoder::Stock(stock) => Ok(Values::Array((self.convert)(stock.take(count)))),
        })?;
        self.row += count;
        self.held.push_back(Piece { rows: rows.start..self.row, values });
        Ok(())
    }

    /// No row before this one will be wanted again.
    pub fn release(&mut self, row: usize) {
        while self.held.pop_front_if(|piece| piece.rows.end <= row).is_some() {}
    }

    /// Holds the `wanted` rows from row `start` on, or as many as fit in `memory` but at least one.
    /// Returns the row before which it has all.
    pub async fn hold(
        &mut self,
        start: usize,
        wanted: &BooleanBuffer,
        memory: usize,
    ) -> Result<usize, Error> {
        let end = start + wanted.len();
        loop {
            let next = self.row.clamp(start, end);
            let first = next + extent(&wanted.slice(next - start, end - next), 0);
            if first == end || self.held_memory() > memory {
                return Ok(first);
            }
            self.decode(first..end).await?;
        }
    }

    /// Which of `rows` pass each test, of those that are `left` for it. They must be held.
    pub fn test(
        &self,
        rows: Range<usize>,
        tests: &[Test],
        left: &[BooleanBuffer],
    ) -> Result<Vec<BooleanBuffer>, Error> {
        let mut passed: Vec<_> =
            tests.iter().map(|_| BooleanBufferBuilder::new(rows.len())).collect();
        for piece in self.held.iter().take_while(|piece| piece.rows.start < rows.end) {
            let part = piece.rows.start.max(rows.start)..piece.rows.end.min(rows.end);
            let skipped = part.start - rows.start;
            let left: Vec<_> = left.iter().map(|it| it.slice(skipped, part.len())).collect();
            let more = guarded(&self.file.object.key, || piece.test(part, tests, &left))?;
            for (all, more) in passed.iter_mut().zip(more) {
                all.resize(skipped);
                all.append_buffer(&more);
            }
        }
        passed.iter_mut().for_each(|all| all.resize(rows.len()));
        Ok(passed.into_iter().map(BooleanBufferBuilder::build).collect())
    }

    /// Gives its outputs the selected rows before `until`, or as many as fit in `memory` but at
    /// least one. Returns the row before which all are ready to take.
    pub async fn read(
        &mut self,
        selection: &Selection,
        until: usize,
        memory: usize,
    ) -> Result<usize, Error> {
        loop {
            let rest = self.given.clamp(selection.rows.start, until)..until;
            let gap = |it: &Output| selection.within(it.wanted.lane, rest.clone()).next();
            let Some(gap) = self.outputs.iter().filter_map(gap).min() else { return Ok(until) };
            let first = rest.start + gap as usize;
            let room = match self.outputs.iter().all(Output::views_one_page) {
                true => Some(memory),
                false => memory.checked_sub(self.output_memory()),
            };
            let Some(room) = room else { return Ok(first) };
            self.release(first);
            if self.held.is_empty() {
                self.decode(first..until).await?;
            }
            let (piece, goal) = (&self.held[0], Goal { selection, until, room });
            let rows = first..piece.rows.end.min(until);
            let share_out = || share_out(piece, rows.clone(), goal, &mut self.outputs);
            self.given = first + guarded(&self.file.object.key, share_out)?;
            self.release(self.given);
            if self.given < rows.end {
                return Ok(self.given);
            }
        }
    }

    /// Each output's part of `rows`, which have been read. None if it has no rows there.
    pub fn take(
        &mut self,
        selection: &Selection,
        rows: &Range<usize>,
    ) -> Result<Vec<Option<ArrayRef>>, Error> {
        self.release(rows.end);
        let (key, name) = (&self.file.object.key, self.file.footer.stored.field(self.root).name());
        let take = |output: &mut Output| match selection
            .within(output.wanted.lane, rows.clone())
            .len()
        {
            0 => Ok(None),
            count => deliver(guarded(key, || output.take(count))?, &output.wanted.ty, name, key)
                .map(Some),
        };
        self.outputs.iter_mut().map(take).collect()
    }
}

/// From a file's own type to the one that a route wants.
pub(super) fn deliver(
    stored: ArrayRef,
    ty: &DataType,
    name: &str,
    key: &str,
) -> Result<ArrayRef, Error> {
    let inexact = |loss| Error::corrupt(key, format!("column `{name}` {loss}"));
    match ty {
        dense @ (DataType::Binary | DataType::Utf8) if dense != stored.data_type() => {
            let views = cast_stored(&stored, &scan_type(dense)).map_err(inexact)?;
            cast(&views, dense).map_err(|error| Error::corrupt(key, error))
        }
        ty => cast_stored(&stored, ty).map_err(inexact),
    }
}
