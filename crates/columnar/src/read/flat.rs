//! Decodes flat binary, text and numbers, which are nearly all of a chain's bytes, into pieces.
//!
//! A page or a dictionary is decompressed only when a row of it is wanted, and no value is touched.

use std::sync::Arc;

use arrow::datatypes::DataType;
use bytes::Bytes;
use multiversion::multiversion;
use parquet::basic::Type;
use parquet::errors::Result;
use rebundle_kernels::NULL;

use super::flat_page::{Decoded, FlatPage};
use super::footer::guarded;
use super::page::invalid;
use super::pages::{Pages, StoredPage};
use super::piece::{Dictionary, Values};
use super::plain::Plain;
use crate::Error;

pub(super) struct FlatDecoder {
    pages: Pages,
    ty: DataType,
    step_rows: usize,
    stored_dictionary: Option<StoredPage>,
    dictionary: Option<Arc<Dictionary>>,
    page: Option<FlatPage>,
}

impl FlatDecoder {
    /// Whether a top-level column has the bytes of `ty` as they are stored.
    pub fn suits(stored: Type, ty: &DataType) -> bool {
        use DataType::*;
        matches!(
            (stored, ty),
            (Type::BYTE_ARRAY, BinaryView | Utf8View)
                | (Type::INT32, Int32 | UInt32)
                | (Type::INT64, Int64 | UInt64)
                | (Type::FLOAT, Float32)
                | (Type::DOUBLE, Float64)
        )
    }

    pub fn new(pages: Pages, ty: DataType, step_rows: usize) -> Self {
        Self { pages, ty, step_rows, stored_dictionary: None, dictionary: None, page: None }
    }

    /// Counts `skip` down to nothing, and says how many of the rows after those can be taken.
    pub async fn ready(&mut self, skip: &mut usize) -> Result<usize, Error> {
        loop {
            let ready = || self.page.as_mut().map_or(Ok(0), |page| page.ready(skip));
            match guarded(self.pages.key(), ready)? {
                0 => self.page = None,
                rows => return Ok(rows),
            }
            let stored = self.pages.next().await?;
            if !stored.is_dictionary() {
                let column = self.pages.column.clone();
                self.page = Some(FlatPage::new(stored, column, self.ty.clone(), self.step_rows));
            } else if self.stored_dictionary.replace(stored).is_some() {
                return Err(self.pages.corrupt("has two dictionaries"));
            }
        }
    }

    pub fn take(&mut self, rows: usize) -> Result<Values> {
        let decoded = self.page.as_mut().expect("rows are taken only when ready").take(rows)?;
        // The allocator can then give the next page memory that is still in the cache.
        self.page.take_if(|page| page.is_done());
        Ok(match decoded {
            Decoded::Values(values, indices) => Values::Plain(values, indices),
            Decoded::Array(array) => Values::Array(array),
            Decoded::Codes(codes) => match entries_needed(&codes) {
                0 => Values::Plain(Plain::parse(Bytes::new(), 0, &self.ty)?.into(), codes),
                entries => Values::Coded(self.dictionary(entries as usize)?, codes),
            },
        })
    }

    /// Codes come from the file, so it is checked that it has this many entries.
    fn dictionary(&mut self, entries: usize) -> Result<Arc<Dictionary>> {
        if let (None, Some(stored)) = (&self.dictionary, &mut self.stored_dictionary) {
            let bytes = stored.open(&self.pages.column)?.buffer().clone();
            let entries = Plain::parse(bytes, stored.values(), &self.ty)?;
            self.dictionary = Some(Arc::new(Dictionary::new(entries)));
        }
        let dictionary = self.dictionary.clone().filter(|it| entries <= it.entries.count());
        dictionary.ok_or_else(|| invalid("a value is not in its dictionary"))
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn entries_needed(codes: &[u32]) -> u32 {
    let mut most = 0;
    for code in codes {
        most = code.wrapping_sub(NULL).max(most);
    }
    most
}
