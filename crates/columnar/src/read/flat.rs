//! Decodes flat binary, text and integers, which are most of a chain's bytes, for the selected
//! rows alone.
//!
//! A page or a dictionary is decompressed only when a selected row needs it, and once even if it
//! is both tested and delivered. Each route's values are then copied together while it is in the
//! cache, so that all later work reads memory in order.

use std::collections::VecDeque;
use std::iter::zip;
use std::ops::Range;

use arrow::buffer::{BooleanBuffer, MutableBuffer};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::util::bit_util::set_bit;
use parquet::basic::Type;
use parquet::errors::Result;

use super::column::{Limits, Output};
use super::dictionary::Dictionary;
use super::flat_page::{FlatPage, Format, Open, look_up};
use super::gather::Gather;
use super::pages::Pages;
use super::predicate::evaluate_each;
use super::selection::{Selection, set_places};
use super::{ColumnPredicate, Footer};
use crate::Error;
use crate::types::scan_type;

/// A dictionary of up to this size stays in the cache.
const SMALL_DICTIONARY_BYTES: usize = 256 << 10;

/// Whether a [`FlatDecoder`] can read the top-level column that has this leaf.
pub(super) fn is_flat(footer: &Footer, leaf: usize) -> bool {
    use DataType::*;
    let layout = footer.metadata().file_metadata().schema_descr();
    let ty = scan_type(footer.schema().field(layout.get_column_root_idx(leaf)).data_type());
    matches!(
        (layout.column(leaf).physical_type(), ty),
        (Type::BYTE_ARRAY, BinaryView | Utf8View)
            | (Type::INT32, Int32 | UInt32)
            | (Type::INT64, Int64 | UInt64 | Timestamp(..))
    )
}

/// Rows are numbered within the row group.
pub(super) struct FlatDecoder {
    pages: Pages,
    format: Format,
    limits: Limits,
    dictionary: Dictionary,
    /// The pages before `next_row` that may still be needed.
    held: VecDeque<FlatPage>,
    next_row: usize,
}

impl FlatDecoder {
    pub fn new(pages: Pages, ty: DataType, limits: Limits) -> Self {
        let format = Format { column: pages.column.clone(), ty, step_rows: limits.step_rows };
        let (dictionary, held) = Default::default();
        Self { pages, format, limits, dictionary, held, next_row: 0 }
    }

    pub fn has_byte_strings(&self) -> bool {
        !self.format.ty.is_primitive()
    }

    /// Whether it holds all that it may of the pages from row `needed` on.
    pub fn is_full(&self, needed: usize) -> bool {
        let held = self.held.iter().filter(|page| page.rows.end > needed);
        held.map(|page| page.stored.uncompressed_bytes()).sum::<usize>() > self.limits.held_bytes
    }

    /// Says how many rows from `row` on can be taken at once. It forgets those before `needed`.
    pub async fn ready(&mut self, row: usize, needed: usize) -> Result<usize, Error> {
        loop {
            self.release(needed);
            if row < self.next_row {
                let page = page_of(&mut self.held, row);
                // Deltas may expand to far more than their page.
                let most = if page.is_stock() { self.limits.step_rows } else { usize::MAX };
                return Ok(most.min(page.rows.end - row));
            }
            let stored = self.pages.next().await?;
            if !stored.is_dictionary() {
                let page = FlatPage::new(stored, self.next_row);
                self.next_row = page.rows.end;
                self.held.push_back(page);
            } else if self.dictionary.stored.replace(stored).is_some() {
                return Err(self.pages.corrupt("has two dictionaries"));
            }
        }
    }

    fn release(&mut self, needed: usize) {
        while self.held.pop_front_if(|page| page.rows.end <= needed).is_some() {}
    }

    /// Gives each output its part of `rows`, or of as many as fit but at least one, and says how
    /// many. The outputs are expected to go on to row `until`.
    pub fn route(
        &mut self,
        rows: Range<usize>,
        until: usize,
        selection: &Selection,
        outputs: &mut [Output],
    ) -> Result<usize> {
        let count = self.deliver(rows.clone(), until, selection, outputs)?;
        // The allocator can then give the next page memory that is still in the cache.
        self.release(rows.start + count);
        Ok(count)
    }

    fn deliver(
        &mut self,
        mut rows: Range<usize>,
        until: usize,
        selection: &Selection,
        outputs: &mut [Output],
    ) -> Result<usize> {
        let (page, ty) = (page_of(&mut self.held, rows.start), &self.format.ty);
        let within = rows.start - page.rows.start..rows.end - page.rows.start;
        let choose = |output: &Output| {
            let selected = selection.within(output.route, rows.clone());
            selected.map(|row| row + within.start as u32).collect()
        };
        let mut chosen: Vec<Vec<u32>> = outputs.iter().map(choose).collect();
        let (values, is_shared) = match page.open(&self.format)? {
            Open::Values(valid, values) => {
                chosen.iter_mut().for_each(|rows| valid.locate(rows));
                (&*values, false)
            }
            Open::Codes(valid, runs) => {
                chosen.iter_mut().for_each(|rows| valid.locate(rows));
                look_up(runs, valid.ordinals(within), &mut chosen)?;
                (self.dictionary.entries(&self.format, &chosen)?, true)
            }
            Open::Stock(page) => {
                let array = page.read(within, &self.format)?;
                outputs.iter_mut().try_for_each(|it| it.select(&array, selection, rows.clone()))?;
                return Ok(rows.len());
            }
        };
        // Views of values that lie in order, or that stay in the cache, are as good as a copy.
        let is_viewed = |output: &Output, count: usize, rows: usize| match is_shared {
            _ if output.is_dense() || ty.is_primitive() => false,
            true => values.bytes().len() <= SMALL_DICTIONARY_BYTES,
            false => count == rows,
        };
        let sizes = loop {
            let size = |(output, chosen): (&Output, &Vec<u32>)| {
                (!is_viewed(output, chosen.len(), rows.len())).then(|| values.size_of(chosen))
            };
            let sizes: Vec<_> = zip(&*outputs, &chosen).map(size).collect();
            let bytes: usize = sizes.iter().flatten().sum();
            if bytes <= self.limits.leaf_bytes || rows.len() == 1 {
                break sizes;
            }
            rows.end = rows.start + (rows.len() * self.limits.leaf_bytes / bytes * 7 / 8).max(1);
            for (output, chosen) in zip(&*outputs, &mut chosen) {
                chosen.truncate(selection.within(output.route, rows.clone()).len());
            }
        };
        for ((output, chosen), bytes) in zip(outputs, chosen).zip(sizes) {
            match bytes {
                _ if chosen.is_empty() => {}
                None => {
                    let pinned = if is_shared { 0 } else { values.bytes().len() };
                    output.push(values.take(&chosen, ty)?, pinned)?;
                }
                Some(bytes) if ty.is_primitive() => {
                    output.push(values.take(&chosen, ty)?, bytes)?
                }
                Some(bytes) if output.is_dense() => {
                    if output.open.is_empty() {
                        // A guess that is a little too small would copy them all once more.
                        let expected = selection.within(output.route, rows.start..until).len();
                        let later = bytes.div_ceil(chosen.len())
                            * (expected.max(chosen.len()) - chosen.len());
                        let all = bytes + (later + later / 8).min(2 * self.limits.leaf_bytes);
                        output.open.reserve(expected, all);
                    }
                    output.open.extend(values, &chosen);
                }
                Some(bytes) => {
                    let mut copy = Gather::new(ty);
                    copy.reserve(chosen.len(), bytes);
                    copy.extend(values, &chosen);
                    output.push(cast(&copy.finish()?, ty)?, bytes)?;
                }
            }
        }
        Ok(rows.len())
    }

    /// Says which of the rows from `start` on pass each predicate. Only the `wanted` need be right.
    pub fn test(
        &mut self,
        start: usize,
        wanted: &BooleanBuffer,
        predicates: &[ColumnPredicate],
    ) -> Result<Vec<BooleanBuffer>> {
        let (page, ty) = (page_of(&mut self.held, start), &self.format.ty);
        let within = start - page.rows.start..start - page.rows.start + wanted.len();
        let choose = |places: &[u32]| places.iter().map(|row| row + within.start as u32).collect();
        let (places, values) = match page.open(&self.format)? {
            Open::Stock(page) => {
                return evaluate_each(predicates, &page.read(within, &self.format)?);
            }
            Open::Values(valid, values) => {
                let places = set_places(wanted);
                let mut chosen: Vec<_> = choose(&places);
                valid.locate(&mut chosen);
                (places, values.take(&chosen, ty)?)
            }
            Open::Codes(valid, runs) => {
                let ordinals = valid.ordinals(within.clone());
                if self.dictionary.is_worth_testing(wanted.count_set_bits()) {
                    let codes = runs.read(ordinals)?;
                    self.dictionary.entries(&self.format, [&codes])?;
                    let (verdicts, mut passed) =
                        (self.dictionary.verdicts(ty, predicates)?, vec![]);
                    for (verdicts, eight) in zip(verdicts, predicates.chunks(8)) {
                        let null =
                            eight.iter().rfold(0, |all, it| all << 1 | u8::from(it.passes_null));
                        let bytes = codes.iter().map(|code| verdicts[*code as usize]).collect();
                        let bytes = valid.spread(bytes, within.clone(), null);
                        passed.extend((0..eight.len()).map(|bit| bit_of_each(&bytes, bit)));
                    }
                    return Ok(passed);
                }
                let places = set_places(wanted);
                let mut chosen = [choose(&places)];
                valid.locate(&mut chosen[0]);
                look_up(runs, ordinals, &mut chosen)?;
                (places, self.dictionary.entries(&self.format, &chosen)?.take(&chosen[0], ty)?)
            }
        };
        let passed = evaluate_each(predicates, &values)?;
        Ok(passed.into_iter().map(|bits| scatter(bits, &places, wanted.len())).collect())
    }
}

fn page_of(pages: &mut VecDeque<FlatPage>, row: usize) -> &mut FlatPage {
    let at = pages.partition_point(|page| page.rows.end <= row);
    &mut pages[at]
}

/// `len` bits, with these at their `places` and no others set.
fn scatter(bits: BooleanBuffer, places: &[u32], len: usize) -> BooleanBuffer {
    if bits.len() == len {
        return bits;
    }
    let mut all = MutableBuffer::new_null(len);
    bits.set_indices().for_each(|at| set_bit(&mut all, places[at] as usize));
    BooleanBuffer::new(all.into(), 0, len)
}

fn bit_of_each(bytes: &[u8], bit: usize) -> BooleanBuffer {
    // The product has the lowest bit of each of eight bytes in its highest byte.
    let pack = |eight: u64| {
        ((eight >> bit & 0x0101_0101_0101_0101).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
    };
    let (whole, rest) = bytes.as_chunks();
    let last = rest.iter().rfold(0, |all, byte| all << 8 | u64::from(*byte));
    let packed = whole.iter().map(|eight| u64::from_le_bytes(*eight)).chain([last]).map(pack);
    BooleanBuffer::new(packed.collect::<Vec<_>>().into(), 0, bytes.len())
}
