//! Turns a flat column's values into pages, in the encoding that the values themselves call for.
//!
//! A chunk starts with a dictionary, and drops it if its first values do as well without, or if
//! later ones are mostly new. From then on its distinct values are counted. Should that show that values do come
//! back, however far apart, the chunk is written again with a dictionary. So no choice is final.

use arrow::array::NullBufferBuilder;
use arrow::buffer::NullBuffer;
use parquet::errors::Result;
use parquet::schema::types::ColumnDescPtr;

use super::budget::EncodingBudget;
use super::dictionary::Dictionary;
use super::fallback::Fallback;
use super::hyperloglog::HyperLogLog;
use super::packing::{changes, index_bytes};
use super::pages::Pages;
use super::read_back::ReadBack;
use super::values::{ANY, Physical, VECTOR_LEN, ValueBuffer, Values};

/// A dictionary is weighed on its first values, and then after so many more.
const FIRST_TRIAL: usize = 384;
const LATER_TRIALS: usize = 8192;
/// The most of its last values that are encoded without it, to compare.
const SAMPLE_VALUES: usize = 2 * VECTOR_LEN;
const SAMPLE_BYTES: usize = 128 << 10;
/// Lookups take time, so a dictionary must save this many bytes a value.
const MIN_SAVING: f64 = 0.1;
const PAGE_ROWS: usize = 64 << 10;

pub(super) struct Encoder {
    column: ColumnDescPtr,
    physical: Physical,
    page_bytes: usize,
    open: Open,
    /// Which of the rows that are in no page yet have a value.
    valid: NullBufferBuilder,
    pages: Pages,
    longest_value: usize,
    /// The memory that the dictionary had, if one was closed before the chunk.
    closed_dictionary: usize,
    /// The rows that were last written again. The next time needs twice as many, to bound the work.
    rewritten: usize,
    /// The bytes that having no dictionary has cost, as far as the budget knows.
    lost_bytes: f64,
}

enum Open {
    Dictionary(Dictionary, Trial),
    Fallback(Fallback, HyperLogLog),
}

/// What a dictionary has been given since it was last weighed.
#[derive(Default)]
struct Trial {
    values: usize,
    bytes: usize,
    /// Its entries at that time.
    entries: usize,
}

impl Encoder {
    pub fn new(column: ColumnDescPtr, physical: Physical, page_bytes: usize) -> Self {
        Self {
            column,
            physical,
            page_bytes,
            open: Open::Dictionary(Dictionary::default(), Trial::default()),
            valid: NullBufferBuilder::new(0),
            pages: Pages::default(),
            longest_value: 0,
            closed_dictionary: 0,
            rewritten: 0,
            lost_bytes: 0.0,
        }
    }

    /// Adds up to [`VECTOR_LEN`] rows. Those that are not among the `nulls` have `values`.
    pub fn add(
        &mut self,
        nulls: Option<&NullBuffer>,
        values: Values,
        budget: &mut EncodingBudget,
    ) -> Result<()> {
        let is_full = match &self.open {
            Open::Dictionary(..) => false,
            Open::Fallback(fallback, _) => {
                fallback.value_bytes() + values.bytes().len() > self.page_bytes
            }
        };
        if is_full || self.valid.len() >= self.page_rows() {
            self.end_page(budget)?;
        }
        match nulls {
            Some(nulls) => self.valid.append_buffer(nulls),
            None => self.valid.append_n_non_nulls(values.len()),
        }
        self.longest_value = self.longest_value.max(values.longest());
        match &mut self.open {
            Open::Fallback(fallback, sketch) => {
                fallback.reserve(self.page_bytes);
                fallback.extend(values);
                sketch.extend(values);
            }
            Open::Dictionary(dictionary, trial) => {
                dictionary.extend(values);
                trial.values += values.len();
                trial.bytes += values.bytes().len();
                let due = if trial.entries == 0 { FIRST_TRIAL } else { LATER_TRIALS };
                if trial.values >= due || trial.bytes >= 4 * self.page_bytes {
                    self.weigh_dictionary(budget)?;
                }
            }
        }
        Ok(())
    }

    fn page_rows(&self) -> usize {
        match self.open {
            Open::Dictionary(..) => PAGE_ROWS.min(self.page_bytes / size_of::<u32>()),
            Open::Fallback(..) => PAGE_ROWS,
        }
    }

    /// Closes the page, and reviews the encoding with what it has shown.
    fn end_page(&mut self, budget: &mut EncodingBudget) -> Result<()> {
        self.weigh_dictionary(budget)?;
        if self.valid.is_empty() {
            return Ok(());
        }
        self.close_page(budget)?;
        let fallback = self.pages.fallback;
        if let Open::Fallback(_, sketch) = &self.open
            && self.pages.rows >= 2 * self.rewritten
            && !budget.still_allows_loss(
                fallback.compressed as f64,
                sketch.saving(fallback),
                &mut self.lost_bytes,
            )
            && budget.try_reserve(self.pages.bytes + 2 * self.closed_dictionary + sketch.memory())
        {
            self.rewrite(budget)?;
        }
        Ok(())
    }

    fn close_page(&mut self, budget: &mut EncodingBudget) -> Result<()> {
        let valid = &mut self.valid;
        match &mut self.open {
            Open::Fallback(fallback, _) => self.pages.add_fallback(fallback, valid, budget),
            Open::Dictionary(dictionary, _) => self.pages.add_indices(dictionary, valid, budget),
        }
    }

    /// Goes on without the dictionary if the values since the last trial would be as small.
    fn weigh_dictionary(&mut self, budget: &mut EncodingBudget) -> Result<()> {
        let Open::Dictionary(dictionary, trial) = &mut self.open else { return Ok(()) };
        let (entries, indices) = (dictionary.entries(), dictionary.indices());
        let trial = std::mem::replace(trial, Trial { entries: entries.len(), ..Trial::default() });
        let is_first = trial.entries == 0 && self.pages.rows == 0;
        let indices = &indices[indices.len() - trial.values..];
        let changes = changes(indices);
        let is_repeating = !is_first && 2 * (entries.len() - trial.entries) <= changes;
        if is_repeating || entries.len() < budget.min_entries.get(self.column.path()) {
            return Ok(());
        }
        let new_bytes = entries.bytes().len() - entries.start::<ANY>(trial.entries);
        let index_bytes = index_bytes(indices.len(), changes, entries.len());

        let count = (SAMPLE_BYTES / self.longest_value.max(1)).clamp(1, SAMPLE_VALUES);
        let sampled = &indices[indices.len().saturating_sub(count)..];
        let sample = ValueBuffer::take(entries, sampled);
        let sample = sample.values();
        let mut fallback = Fallback::suited_to(sample, self.physical);
        let (fixed, shrinking) = fallback.cost(changes as f64 / trial.values.max(1) as f64);
        let scale = trial.bytes as f64 / sample.bytes().len().max(1) as f64;
        // A dictionary saves values, which may compress, and adds indices, which hardly do.
        let saved = scale * shrinking - new_bytes as f64;
        let added = index_bytes as f64 + MIN_SAVING * trial.values as f64 - scale * fixed;
        if trial.values > 0 && saved >= added && (saved < 0.0 || saved * fallback.ratio() >= added)
        {
            return Ok(());
        }

        budget.min_entries.forget(self.column.path());
        let mut sketch = HyperLogLog::new(self.longest_value);
        if is_first && sample.len() == trial.values {
            sample.vectors().for_each(|values| sketch.extend(values));
        } else {
            self.closed_dictionary = dictionary.memory();
            self.close_page(budget)?;
            self.close_dictionary(budget)?;
            fallback.close(&mut Vec::new()).clear();
        }
        self.open = Open::Fallback(fallback, sketch);
        Ok(())
    }

    fn close_dictionary(&mut self, budget: &mut EncodingBudget) -> Result<()> {
        let Open::Dictionary(dictionary, _) = &mut self.open else { return Ok(()) };
        let entries = std::mem::take(dictionary).into_entries();
        self.pages.add_dictionary(entries.values(), self.physical, budget)
    }

    /// Replaces every page with indices into a new dictionary.
    fn rewrite(&mut self, budget: &mut EncodingBudget) -> Result<()> {
        (self.rewritten, self.closed_dictionary) = (self.pages.rows, 0);
        self.open = Open::Dictionary(Dictionary::default(), Trial::default());
        let mut old = ReadBack::new(&self.column, std::mem::take(&mut self.pages))?;
        let (mut dictionary, page_rows) = (Dictionary::default(), self.page_rows());
        let rows = (self.page_bytes / self.longest_value.max(1)).clamp(1, VECTOR_LEN);
        while let Some((valid, values)) = old.next(rows)? {
            if self.valid.len() >= page_rows {
                self.pages.add_indices(&mut dictionary, &mut self.valid, budget)?;
            }
            self.valid.append_buffer(&valid);
            dictionary.extend(values.values());
        }
        let entries = dictionary.entries().len();
        budget.min_entries.set(self.column.path(), 2 * entries);
        self.open = Open::Dictionary(dictionary, Trial { entries, ..Trial::default() });
        Ok(())
    }

    /// With room for the growth that so many more rows may set off.
    pub fn memory(&self, rows: usize) -> usize {
        let open = match &self.open {
            Open::Dictionary(dictionary, _) => dictionary.memory() + dictionary.growth(rows),
            Open::Fallback(fallback, _) => fallback.memory(),
        };
        self.pages.bytes + self.valid.allocated_size() + open
    }

    /// What is in no page yet. Growing it or closing it holds it twice for a moment.
    pub fn open_bytes(&self) -> usize {
        match &self.open {
            Open::Dictionary(dictionary, _) => {
                dictionary.entries().bytes().len() + 2 * dictionary.indices().len()
            }
            Open::Fallback(fallback, _) => fallback.len(),
        }
    }

    /// About the chunk's size in the file.
    pub fn bytes(&self) -> usize {
        self.pages.bytes + self.open_bytes()
    }

    pub fn finish(mut self, budget: &mut EncodingBudget) -> Result<Pages> {
        self.end_page(budget)?;
        // If the chunk was written again, that has left a page open.
        if !self.valid.is_empty() {
            self.close_page(budget)?;
        }
        if let Open::Dictionary(dictionary, _) = &self.open
            && self.pages.rows >= LATER_TRIALS
            && dictionary.entries().len() > self.pages.rows / 8 * 7
        {
            // Its values have stopped coming back.
            budget.min_entries.forget(self.column.path());
        }
        self.close_dictionary(budget)?;
        Ok(self.pages)
    }
}
