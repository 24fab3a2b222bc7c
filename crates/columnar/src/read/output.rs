//! Collects one lane's rows of one column, in the layout that its routes want.
//!
//! Values are copied while their page is in the cache, so that all later work reads memory in order.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::compute::{cast, concat};
use arrow::datatypes::DataType;
use parquet::errors::Result;
use rebundle_kernels::{Gather, NULL, set_places};

use super::demand::Wanted;
use super::hex;
use super::piece::{Piece, Values};
use super::selection::Selection;
use crate::types::dense_type;
use crate::weight::{Scale, weight};

/// A dictionary of up to this size stays in the cache.
const SMALL_DICTIONARY_BYTES: usize = 256 << 10;
const VIEW_BYTES: usize = size_of::<u128>();
const OFFSET_BYTES: usize = size_of::<i32>();

pub(super) struct Output {
    pub wanted: Wanted,
    /// Of `arrays`, if they are made here and not by the `parquet` crate.
    ty: Option<DataType>,
    /// Each with the memory that it keeps alive.
    arrays: VecDeque<(ArrayRef, usize)>,
    /// The rows after those.
    open: Gather,
    /// The bytes of a row, as far as is known.
    pub width: usize,
    /// The rows and bytes that have come since that was worked out.
    seen: (usize, usize),
}

/// How far the outputs of a column are to go.
#[derive(Clone, Copy)]
pub(super) struct Goal<'a> {
    pub selection: &'a Selection,
    pub until: usize,
    /// The bytes that they may yet take together.
    pub room: usize,
}

impl Output {
    /// `flat` is the type of the column's pieces, unless they are arrays.
    pub fn new(wanted: Wanted, flat: Option<&DataType>, stored_width: usize) -> Self {
        let ty = match (flat, &wanted.ty) {
            _ if wanted.is_parsed => Some(DataType::Binary),
            (Some(flat), DataType::Binary | DataType::Utf8) => Some(dense_type(flat)),
            _ => flat.cloned(),
        };
        let width = stored_width >> usize::from(wanted.is_parsed);
        Self { wanted, ty, arrays: VecDeque::new(), open: Gather::default(), width, seen: (0, 0) }
    }

    fn is_dense(&self) -> bool {
        matches!(self.ty, Some(DataType::Binary | DataType::Utf8))
    }

    pub fn memory(&self) -> usize {
        self.arrays.iter().map(|(_, bytes)| bytes).sum::<usize>() + self.open.memory()
    }

    /// An array of views may be the end of a large page, and must not cut a batch short.
    pub fn views_one_page(&self) -> bool {
        matches!(self.ty, Some(DataType::BinaryView | DataType::Utf8View)) && self.arrays.len() <= 1
    }

    /// Its next rows, in the file's own type unless they are parsed. There must be this many, and
    /// at least one.
    pub fn take(&mut self, mut rows: usize) -> Result<ArrayRef> {
        self.close()?;
        let (count, bytes) = std::mem::take(&mut self.seen);
        self.width = (bytes + self.width).div_ceil(count + 1);
        if let Some((whole, _)) = self.arrays.pop_front_if(|(array, _)| array.len() == rows) {
            return Ok(whole);
        }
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

    fn close(&mut self) -> Result<()> {
        if let Some(ty) = self.ty.as_ref().filter(|_| !self.open.is_empty()) {
            let bytes = self.open.memory();
            let dense: ArrayRef = match ty.is_string() {
                true => Arc::new(self.open.finish_text()?),
                false => Arc::new(self.open.finish()?),
            };
            let array = if dense.data_type() == ty { dense } else { cast(&dense, ty)? };
            self.arrays.push_back((array, bytes));
        }
        Ok(())
    }

    /// `pinned` is the memory that it keeps alive, but for views themselves.
    fn push(&mut self, array: ArrayRef, pinned: usize) -> Result<()> {
        self.close()?;
        let is_viewed = matches!(array.data_type(), DataType::BinaryView | DataType::Utf8View);
        let bytes = pinned + usize::from(is_viewed) * VIEW_BYTES * array.len();
        self.arrays.push_back((array, bytes));
        Ok(())
    }

    fn note(&mut self, rows: usize, bytes: usize) {
        self.seen = (self.seen.0 + rows, self.seen.1 + bytes);
    }

    fn add_array(&mut self, stored: ArrayRef) -> Result<()> {
        let array = match &self.ty {
            _ if self.wanted.is_parsed => hex::parse_array(&stored)?,
            Some(ty) => cast(&stored, ty)?,
            None => stored,
        };
        self.note(array.len(), weight(std::slice::from_ref(&array), 0..array.len(), Scale::Memory));
        let pinned = array.get_buffer_memory_size();
        self.push(array, pinned)
    }

    /// Makes room for all the rows up to the goal, of which `rows` take `bytes`.
    fn reserve(&mut self, first: usize, rows: usize, bytes: usize, goal: Goal) {
        if self.open.is_empty() {
            let until = if self.is_dense() { goal.until } else { first };
            let all = goal.selection.within(self.wanted.lane, first..until).len().max(rows);
            let rest = (all - rows) * self.width.max(bytes / rows);
            self.open
                .reserve(all, bytes + rows + goal.room.saturating_sub(bytes).min(rest + rest / 8));
        }
    }
}

/// One output's part of a piece.
struct Part<'a> {
    indices: Cow<'a, [u32]>,
    /// Of the values, as they will be.
    bytes: usize,
    is_copied: bool,
}

/// Gives each output its part of `rows`, or of as many as fit but at least one, and says how many.
pub(super) fn share_out(
    piece: &Piece,
    mut rows: Range<usize>,
    goal: Goal,
    outputs: &mut [Output],
) -> Result<usize> {
    let (values, indices, dictionary) = match &piece.values {
        Values::Plain(values, indices) => (&**values, indices, None),
        Values::Coded(dictionary, codes) => (&dictionary.entries, codes, Some(dictionary)),
        Values::Array(_) => {
            for output in outputs {
                let taken = Vec::from_iter(goal.selection.within(output.wanted.lane, rows.clone()));
                if !taken.is_empty() {
                    output.add_array(piece.array(rows.start, &taken)?)?;
                }
            }
            return Ok(rows.len());
        }
    };
    let indices = &indices[rows.start - piece.rows.start..];
    let parts = loop {
        let part = |output: &Output| {
            let taken = goal.selection.within(output.wanted.lane, rows.clone());
            let indices = match taken.len() == rows.len() {
                true => Cow::Borrowed(&indices[..rows.len()]),
                false => taken.map(move |row| indices[row as usize]).collect(),
            };
            // Views of values that lie in order, or that stay in the cache, are as good as a copy.
            let is_viewed = match dictionary {
                Some(_) => values.bytes().len() <= SMALL_DICTIONARY_BYTES,
                None => indices.len() == rows.len(),
            };
            let is_copied = !values.holds_numbers() && (output.is_dense() || !is_viewed);
            let bytes = values.size_of(&indices) >> usize::from(output.wanted.is_parsed);
            Part { indices, bytes, is_copied }
        };
        let parts: Vec<_> = outputs.iter().map(part).collect();
        let bytes: usize = parts.iter().filter(|it| it.is_copied).map(|it| it.bytes).sum();
        if bytes <= goal.room || rows.len() == 1 {
            break parts;
        }
        rows.end = rows.start + (rows.len() * goal.room / bytes * 7 / 8).max(1);
    };
    let parts = outputs.iter_mut().zip(parts).filter(|(_, part)| !part.indices.is_empty());
    let mut to_parse = Vec::new();
    for (output, Part { indices, bytes, is_copied }) in parts {
        if !is_copied {
            let (own, pinned) = match (values.holds_numbers(), dictionary) {
                (true, _) => (bytes, bytes),
                (false, Some(_)) => (VIEW_BYTES * indices.len(), 0),
                (false, None) => (VIEW_BYTES * indices.len() + bytes, values.bytes().len()),
            };
            output.note(indices.len(), own);
            output.push(values.array(&indices)?, pinned)?;
            continue;
        }
        output.reserve(rows.start, indices.len(), bytes, goal);
        output.note(indices.len(), bytes + OFFSET_BYTES * indices.len());
        match (output.wanted.is_parsed, dictionary) {
            (false, _) => values.copy_into(&indices, &mut output.open),
            (true, Some(dictionary)) => dictionary.parsed()?.copy_into(&indices, &mut output.open),
            (true, None) => {
                to_parse.push((output, indices));
                continue;
            }
        }
        if output.ty.as_ref().is_some_and(DataType::is_string) {
            output.open.check_text();
        }
        if !output.is_dense() {
            output.close()?;
        }
    }
    let lanes = to_parse.iter().map(|(output, _)| output.wanted.lane);
    let distinct = goal.selection.union(lanes, &rows);
    let uses: usize = to_parse.iter().map(|(_, indices)| indices.len()).sum();
    if uses == distinct.count_set_bits() {
        for (output, indices) in to_parse {
            values.parse_into(&indices, &mut output.open)?;
        }
        return Ok(rows.len());
    }
    // Some rows are in several lanes, so each is parsed once and then copied.
    let (mut ranks, mut texts) = (vec![NULL; rows.len()], Vec::new());
    for row in set_places(&distinct).into_iter().filter(|row| indices[*row as usize] != NULL) {
        ranks[row as usize] = texts.len() as u32;
        texts.push(indices[row as usize]);
    }
    let parsed = values.parsed(&texts)?;
    for (output, _) in to_parse {
        let taken = goal.selection.within(output.wanted.lane, rows.clone());
        parsed.copy_into(&Vec::from_iter(taken.map(|row| ranks[row as usize])), &mut output.open);
    }
    Ok(rows.len())
}
