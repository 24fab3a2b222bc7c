//! A flat column's dictionary, which is decompressed only when a row needs an entry.

use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use bytes::Bytes;
use multiversion::multiversion;
use parquet::errors::Result;

use super::ColumnPredicate;
use super::flat_page::Format;
use super::page::invalid;
use super::pages::StoredPage;
use super::plain::{NULL, Plain};
use super::predicate::evaluate_each;

#[derive(Default)]
pub(super) struct Dictionary {
    pub stored: Option<StoredPage>,
    entries: Option<Plain>,
    /// The coded rows that predicates have been asked about.
    asked: usize,
    /// For each eight predicates, a byte for each entry with a bit for each that it passes.
    verdicts: Option<Vec<Vec<u8>>>,
}

impl Dictionary {
    /// Its entries, if any of `codes` needs them. Codes come from the file, so they are checked.
    pub fn entries<'a>(
        &mut self,
        format: &Format,
        codes: impl IntoIterator<Item = &'a Vec<u32>>,
    ) -> Result<&Plain> {
        let needed = codes.into_iter().map(|codes| entries_needed(codes)).max().unwrap_or(0);
        if needed > 0
            && let Some(stored) = &mut self.stored
            && self.entries.as_ref().is_none_or(|entries| entries.count() == 0)
        {
            let bytes = stored.open(&format.column)?.buffer().clone();
            self.entries = Some(Plain::parse(bytes, stored.values(), &format.ty)?);
            self.verdicts = None;
        }
        let entries = match &mut self.entries {
            Some(entries) => entries,
            entries => entries.insert(Plain::parse(Bytes::new(), 0, &format.ty)?),
        };
        if needed > entries.count() {
            return Err(invalid("a value is not in its dictionary"));
        }
        Ok(entries)
    }

    /// Whether to test every entry, rather than the values of these further rows.
    pub fn is_worth_testing(&mut self, rows: usize) -> bool {
        self.asked += rows;
        self.stored.as_ref().is_none_or(|stored| 2 * self.asked >= stored.values())
    }

    /// For the entries that [`Self::entries`] last gave.
    pub fn verdicts(
        &mut self,
        ty: &DataType,
        predicates: &[ColumnPredicate],
    ) -> Result<&[Vec<u8>]> {
        if let (None, Some(entries)) = (&self.verdicts, &self.entries) {
            let all = entries.take(&Vec::from_iter(0..entries.count() as u32), ty)?;
            let pack = |eight: &[BooleanBuffer]| {
                let mut verdicts = vec![0; all.len()];
                for (bit, passed) in eight.iter().enumerate() {
                    passed.set_indices().for_each(|entry| verdicts[entry] |= 1 << bit);
                }
                verdicts
            };
            self.verdicts = Some(evaluate_each(predicates, &all)?.chunks(8).map(pack).collect());
        }
        Ok(self.verdicts.as_deref().unwrap_or_default())
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn entries_needed(codes: &[u32]) -> usize {
    codes.iter().fold(0, |most, code| code.wrapping_sub(NULL).max(most)) as usize
}
