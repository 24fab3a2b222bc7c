//! Decodes flat binary and text, which are most of a chain's bytes, for the selected rows alone.
//!
//! A page or a dictionary is decompressed only when a selected row needs it. Each route's values
//! are then copied together while it is in the cache, so that all later work reads memory in order.

use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use arrow::compute::cast;
use arrow::datatypes::DataType;
use bytes::Bytes;
use parquet::errors::Result;
use parquet::schema::types::ColumnDescPtr;

use super::ColumnPredicate;
use super::byte_page::{BytePage, Decoded};
use super::column::{Limits, Output};
use super::gather::Gather;
use super::page::invalid;
use super::pages::{Pages, StoredPage};
use super::plain::{NULL, Plain};
use super::selection::Selection;
use crate::Error;

/// A dictionary of up to this size stays in the cache.
const SMALL_DICTIONARY_BYTES: usize = 256 << 10;

pub(super) struct ByteArrayDecoder {
    pages: Pages,
    ty: DataType,
    limits: Limits,
    dictionary: Dictionary,
    page: Option<BytePage>,
}

#[derive(Default)]
struct Dictionary {
    stored: Option<StoredPage>,
    entries: Option<Plain>,
    /// For each eight predicates, a byte for each entry with a bit for each that it passes.
    verdicts: Option<Vec<Vec<u8>>>,
}

impl ByteArrayDecoder {
    pub fn new(pages: Pages, ty: DataType, limits: Limits) -> Self {
        Self { pages, ty, limits, dictionary: Dictionary::default(), page: None }
    }

    /// Counts `skip` down to nothing, and says how many of the rows after those can be taken.
    pub async fn ready(&mut self, skip: &mut usize) -> Result<usize, Error> {
        loop {
            match self.page.as_mut().map_or(0, |page| page.ready(skip)) {
                0 => self.page = None,
                rows => return Ok(rows),
            }
            let stored = self.pages.next().await?;
            if !stored.is_dictionary() {
                let column = self.pages.column.clone();
                self.page =
                    Some(BytePage::new(stored, column, self.ty.clone(), self.limits.step_rows));
            } else if self.dictionary.stored.replace(stored).is_some() {
                return Err(self.pages.corrupt("has two dictionaries"));
            }
        }
    }

    /// Gives each output its part of `rows`, or of as many as fit but at least one, and says how
    /// many. The outputs are expected to go on to row `until`.
    pub fn route(
        &mut self,
        mut rows: Range<usize>,
        until: usize,
        selection: &Selection,
        outputs: &mut [Output],
    ) -> Result<usize> {
        let page = self.page.as_mut().expect("rows are taken only when ready");
        let (values, indices, is_shared) = match page.decode(rows.len())? {
            Decoded::Values(values, indices) => (values, indices, false),
            Decoded::Codes(codes) => {
                (self.dictionary.entries(&self.pages.column, &codes)?, codes, true)
            }
            Decoded::Array(array) => {
                outputs.iter_mut().try_for_each(|it| it.select(&array, selection, rows.clone()))?;
                return Ok(self.advance(rows.len()));
            }
        };
        // Views of values that lie in order, or that stay in the cache, are as good as a copy.
        let is_viewed = |output: &Output, count: usize, rows: usize| match is_shared {
            _ if output.is_dense() => false,
            true => values.bytes().len() <= SMALL_DICTIONARY_BYTES,
            false => count == rows,
        };
        let chosen = loop {
            let choose = |output: &Output| {
                let selected = selection.within(output.route, rows.clone());
                let chosen: Vec<_> = selected.map(|row| indices[row as usize]).collect();
                let is_copied = !is_viewed(output, chosen.len(), rows.len());
                (is_copied.then(|| values.size_of(&chosen)), chosen)
            };
            let chosen: Vec<_> = outputs.iter().map(choose).collect();
            let bytes: usize = chosen.iter().filter_map(|(bytes, _)| *bytes).sum();
            if bytes <= self.limits.leaf_bytes || rows.len() == 1 {
                break chosen;
            }
            rows.end = rows.start + (rows.len() * self.limits.leaf_bytes / bytes * 7 / 8).max(1);
        };
        for (output, (bytes, chosen)) in outputs.iter_mut().zip(chosen) {
            match bytes {
                _ if chosen.is_empty() => {}
                None => {
                    let pinned = if is_shared { 0 } else { values.bytes().len() };
                    output.push(values.view(&chosen, &self.ty)?, pinned)?;
                }
                Some(bytes) if output.is_dense() => {
                    if output.open.is_empty() {
                        let expected = selection.within(output.route, rows.start..until).len();
                        let all = bytes.div_ceil(chosen.len()) * expected;
                        output.open.reserve(expected, all.min(2 * self.limits.leaf_bytes));
                    }
                    output.open.extend(values, &chosen);
                }
                Some(bytes) => {
                    let mut copy = Gather::default();
                    copy.reserve(chosen.len(), bytes);
                    copy.extend(values, &chosen);
                    output.push(cast(&copy.finish(&self.ty)?, &self.ty)?, bytes)?;
                }
            }
        }
        Ok(self.advance(rows.len()))
    }

    /// Takes `rows`, and says which pass each predicate. Coded rows are judged by their codes.
    pub fn test(
        &mut self,
        rows: usize,
        predicates: &[ColumnPredicate],
    ) -> Result<Vec<BooleanBuffer>> {
        let page = self.page.as_mut().expect("rows are taken only when ready");
        let passed = match page.decode(rows)? {
            Decoded::Values(values, indices) => {
                each(predicates, &values.view(&indices, &self.ty)?)?
            }
            Decoded::Array(array) => each(predicates, &array)?,
            Decoded::Codes(codes) => {
                self.dictionary.entries(&self.pages.column, &codes)?;
                let (verdicts, mut passed) =
                    (self.dictionary.verdicts(&self.ty, predicates)?, vec![]);
                for (verdicts, eight) in verdicts.iter().zip(predicates.chunks(8)) {
                    // A null is past the last entry, and passes nothing.
                    let verdict = |code: &u32| verdicts.get(*code as usize).copied().unwrap_or(0);
                    let mut bytes: Vec<u8> = codes.iter().map(verdict).collect();
                    bytes.resize(rows.next_multiple_of(8), 0);
                    passed.extend((0..eight.len()).map(|bit| bit_of_each(&bytes, bit, rows)));
                }
                passed
            }
        };
        self.advance(rows);
        Ok(passed)
    }

    fn advance(&mut self, rows: usize) -> usize {
        // The allocator can then give the next page memory that is still in the cache.
        self.page.take_if(|page| page.ready(&mut { rows }) == 0);
        rows
    }
}

impl Dictionary {
    /// Its entries, if any of `codes` needs them. Codes come from the file, so they are checked.
    fn entries(&mut self, column: &ColumnDescPtr, codes: &[u32]) -> Result<&Plain> {
        let needed = codes.iter().map(|code| code.wrapping_sub(NULL)).max().unwrap_or(0) as usize;
        if needed > 0
            && let Some(stored) = &mut self.stored
            && self.entries.as_ref().is_none_or(|entries| entries.count() == 0)
        {
            let entries = Plain::parse(stored.open(column)?.buffer().clone(), stored.values())?;
            (self.entries, self.verdicts) = (Some(entries), None);
        }
        let entries = match &mut self.entries {
            Some(entries) => entries,
            entries => entries.insert(Plain::parse(Bytes::new(), 0)?),
        };
        if needed > entries.count() {
            return Err(invalid("a value is not in its dictionary"));
        }
        Ok(entries)
    }

    fn verdicts(&mut self, ty: &DataType, predicates: &[ColumnPredicate]) -> Result<&[Vec<u8>]> {
        if let (None, Some(entries)) = (&self.verdicts, &self.entries) {
            let all = entries.view(&Vec::from_iter(0..entries.count() as u32), ty)?;
            let pack = |eight: &[BooleanBuffer]| {
                let mut verdicts = vec![0; all.len()];
                for (bit, passed) in eight.iter().enumerate() {
                    passed.set_indices().for_each(|entry| verdicts[entry] |= 1 << bit);
                }
                verdicts
            };
            self.verdicts = Some(each(predicates, &all)?.chunks(8).map(pack).collect());
        }
        Ok(self.verdicts.as_deref().unwrap_or_default())
    }
}

pub(super) fn each(
    predicates: &[ColumnPredicate],
    values: &ArrayRef,
) -> Result<Vec<BooleanBuffer>> {
    predicates.iter().map(|predicate| predicate.evaluate(values)).collect()
}

/// One bit of each of the first `len` bytes, which are padded to a multiple of eight.
fn bit_of_each(bytes: &[u8], bit: usize, len: usize) -> BooleanBuffer {
    // The product has the lowest bit of each of eight bytes in its highest byte.
    let pack = |eight: &[u8; 8]| {
        let bits = u64::from_le_bytes(*eight) >> bit & 0x0101_0101_0101_0101;
        (bits.wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
    };
    BooleanBuffer::new(bytes.as_chunks().0.iter().map(pack).collect::<Vec<_>>().into(), 0, len)
}
