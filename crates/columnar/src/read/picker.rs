//! Decodes flat binary and text, which are most of a chain's bytes, for the wanted rows alone.
//!
//! A page or a dictionary is decompressed only when a wanted row needs it. Scattered values are
//! then copied together while it is in the cache, so that all later work reads memory in order.

use arrow::array::{BooleanBufferBuilder, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use parquet::errors::Result;
use parquet::schema::types::ColumnDescPtr;

use super::Sieve;
use super::byte_page::{BytePage, Taken};
use super::column::{Limits, Piece};
use super::page::invalid;
use super::pages::{Pages, StoredPage};
use super::plain::{Picks, Plain};
use crate::Error;

/// A dictionary of up to this size stays in the cache.
const SMALL_DICTIONARY_BYTES: usize = 256 << 10;

pub(super) struct Picker {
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
    /// Which entries pass the sieve.
    passing: Option<Vec<bool>>,
}

impl Picker {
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
                    Some(BytePage::new(stored, column, self.ty.clone(), self.limits.batch_rows));
            } else if self.dictionary.stored.replace(stored).is_some() {
                return Err(self.pages.corrupt("has two dictionaries"));
            }
        }
    }

    /// Takes one row for each bit of `wanted`, and gives those whose bit is set.
    pub fn pick(&mut self, wanted: &BooleanBuffer) -> Result<Piece> {
        let page = self.page.as_mut().expect("rows are taken only when ready");
        let (ty, most) = (&self.ty, 2 * self.limits.leaf_bytes);
        let piece = match page.take(wanted)? {
            Taken::Values(values, mut picks) => {
                let is_scattered = picks.len() < wanted.len();
                let copy = is_scattered.then(|| values.compact(&mut picks, most)).flatten();
                let values = copy.as_ref().unwrap_or(values);
                Piece { array: values.view(picks, ty)?, bytes: values.size() }
            }
            Taken::Codes(picks) if picks.indices.is_empty() => {
                Piece { array: new_null_array(ty, picks.len()), bytes: 0 }
            }
            Taken::Codes(mut picks) => {
                let entries = self.dictionary.entries(&self.pages.column)?;
                picks.check(entries.count())?;
                let is_scattered = entries.size() > SMALL_DICTIONARY_BYTES;
                let copy = is_scattered.then(|| entries.compact(&mut picks, most)).flatten();
                let array = copy.as_ref().unwrap_or(entries).view(picks, ty)?;
                Piece { array, bytes: copy.map_or(0, |copy| copy.size()) }
            }
            Taken::Decoded(array) => Piece::of(&array, wanted)?,
        };
        // The allocator can then give the next page memory that is still in the cache.
        self.page.take_if(|page| page.ready(&mut 0) == 0);
        Ok(piece)
    }

    /// Takes `rows`, and says which of them pass. Coded rows are judged by their codes.
    pub fn sift(&mut self, rows: usize, sieve: &Sieve) -> Result<BooleanBuffer> {
        let page = self.page.as_mut().expect("rows are taken only when ready");
        match page.take(&BooleanBuffer::new_set(rows))? {
            Taken::Values(values, picks) => sieve.passing(&values.view(picks, &self.ty)?),
            Taken::Decoded(array) => sieve.passing(&array),
            Taken::Codes(picks) if picks.indices.is_empty() => Ok(BooleanBuffer::new_unset(rows)),
            Taken::Codes(picks) => {
                let passing = self.dictionary.passing(&self.pages.column, &self.ty, sieve)?;
                picks.check(passing.len())?;
                let chunks = picks.indices.chunks(64).map(|codes| {
                    let add = |bits, code: &u32| bits << 1 | u64::from(passing[*code as usize]);
                    codes.iter().rfold(0_u64, add).to_le()
                });
                let passed = BooleanBuffer::new(chunks.collect(), 0, picks.indices.len());
                Ok(picks.nulls.map_or(passed.clone(), |nulls| spread(&passed, nulls.inner())))
            }
        }
    }
}

impl Dictionary {
    fn entries(&mut self, column: &ColumnDescPtr) -> Result<&Plain> {
        Ok(match &mut self.entries {
            Some(entries) => entries,
            entries => {
                let stored =
                    self.stored.as_mut().ok_or_else(|| invalid("a dictionary is missing"))?;
                entries
                    .insert(Plain::parse(stored.open(column)?.buffer().clone(), stored.values())?)
            }
        })
    }

    fn passing(&mut self, column: &ColumnDescPtr, ty: &DataType, sieve: &Sieve) -> Result<&[bool]> {
        if self.passing.is_none() {
            let entries = self.entries(column)?;
            let all = Picks { indices: (0..entries.count() as u32).collect(), nulls: None };
            self.passing = Some(sieve.passing(&entries.view(all, ty)?)?.iter().collect());
        }
        Ok(self.passing.as_deref().unwrap_or_default())
    }
}

/// Puts `bits` at the places that are set in `places`, and sets nothing elsewhere.
fn spread(bits: &BooleanBuffer, places: &BooleanBuffer) -> BooleanBuffer {
    let (mut all, mut from) = (BooleanBufferBuilder::new(places.len()), bits.offset());
    for (start, end) in places.set_slices() {
        all.append_n(start - all.len(), false);
        all.append_packed_range(from..from + end - start, bits.values());
        from += end - start;
    }
    all.append_n(places.len() - all.len(), false);
    all.finish()
}
