//! Feeds one Parquet column's pages to a stock decoder.
//!
//! Those cannot wait for the store, so pages are queued until they hold the rows about to be read,
//! and no further.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use parking_lot::Mutex;
use parquet::basic::{ConvertedType, Type};
use parquet::column::page::{Page, PageIterator, PageMetadata, PageReader};
use parquet::errors::Result as ParquetResult;

use super::footer::guarded;
use super::page::{Sections, check_int96_nanoseconds, check_no_months, longest_shared};
use super::pages::{MAX_PAGE_BYTES, Pages, StoredPage};
use crate::Error;

pub(super) struct Leaf {
    pub pages: Pages,
    pub queue: PageQueue,
    /// Rows that start in queued pages, less those read.
    rows: usize,
    /// What its top-level column is read as.
    ty: DataType,
    /// The [`longest_shared`] bytes of the pages so far.
    pub shared: usize,
}

impl Leaf {
    pub fn new(pages: Pages, ty: DataType) -> Self {
        Self { pages, queue: PageQueue::default(), rows: 0, ty, shared: 0 }
    }

    pub fn is_repeated(&self) -> bool {
        self.pages.column.max_rep_level() > 0
    }

    /// The rows that can be read now. In a list, the last one may go on in the next page.
    fn ready(&self) -> usize {
        self.rows.saturating_sub((self.is_repeated() && self.pages.values_left > 0).into())
    }

    pub fn consumed(&mut self, rows: usize) {
        self.rows -= rows;
    }

    /// In a list it is only an upper bound, which is zero at the end.
    pub fn rows_left(&self) -> usize {
        self.rows + self.pages.values_left as usize
    }

    /// Queues pages until `rows` are ready.
    pub async fn fill(&mut self, rows: usize) -> Result<(), Error> {
        while self.ready() < rows {
            if self.queue.bytes() > MAX_PAGE_BYTES {
                return Err(self.pages.too_large("a run of rows"));
            }
            let page = self.pages.next().await?;
            self.enqueue(page)?;
        }
        Ok(())
    }

    /// Passes over the first pages, without opening them, while they lie within `rows`.
    pub async fn skip_pages(&mut self, rows: &mut usize) -> Result<(), Error> {
        while *rows > 0 && self.rows == 0 {
            let page = self.pages.next().await?;
            match rows.checked_sub(page.values()) {
                Some(rest) if !page.is_dictionary() => *rows = rest,
                _ => self.enqueue(page)?,
            }
        }
        Ok(())
    }

    fn enqueue(&mut self, mut stored: StoredPage) -> Result<(), Error> {
        let column = &self.pages.column;
        let (page, rows) = guarded(self.pages.key(), || {
            let page = stored.open(column)?;
            let is_nanoseconds =
                |ty: &_| matches!(ty, DataType::Timestamp(TimeUnit::Nanosecond, _));
            if column.physical_type() == Type::INT96 && has(&self.ty, is_nanoseconds) {
                check_int96_nanoseconds(&page, column)?;
            }
            let is_days = |ty: &_| matches!(ty, DataType::Interval(IntervalUnit::DayTime));
            if column.converted_type() == ConvertedType::INTERVAL && has(&self.ty, is_days) {
                check_no_months(&page, column)?;
            }
            let rows = match page.is_data_page() {
                true if self.is_repeated() => {
                    Sections::of(&page, column)?.repetition.count_zeros(page.num_values())?
                }
                true => stored.values(),
                false => 0,
            };
            Ok((page, rows))
        })?;
        self.shared = self.shared.max(guarded(self.pages.key(), || longest_shared(&page, column))?);
        self.rows += rows;
        self.queue.push(page, self.pages.values_left == 0);
        Ok(())
    }
}

/// Whether a type, as a scan gives it, has such a value at any depth.
fn has(ty: &DataType, is_such: fn(&DataType) -> bool) -> bool {
    match ty {
        DataType::List(part) | DataType::Map(part, _) => has(part.data_type(), is_such),
        DataType::Struct(parts) => parts.iter().any(|part| has(part.data_type(), is_such)),
        other => is_such(other),
    }
}

/// Decompressed pages, shared between a [`Leaf`] and its decoder.
#[derive(Clone, Default)]
pub(super) struct PageQueue(Arc<Mutex<Queued>>);

#[derive(Default)]
struct Queued {
    pages: VecDeque<Page>,
    bytes: usize,
    has_last: bool,
}

impl PageQueue {
    pub fn push(&self, page: Page, is_last: bool) {
        let mut queued = self.0.lock();
        queued.bytes += page.buffer().len();
        queued.pages.push_back(page);
        queued.has_last = is_last;
    }

    fn pop(&self) -> Option<Page> {
        let mut queued = self.0.lock();
        let page = queued.pages.pop_front()?;
        queued.bytes -= page.buffer().len();
        Some(page)
    }

    fn bytes(&self) -> usize {
        self.0.lock().bytes
    }

    /// The form in which the stock decoders take a column chunk.
    pub fn as_chunks(&self) -> Box<dyn PageIterator> {
        Box::new(OneChunk(Some(self.clone())))
    }
}

impl Iterator for PageQueue {
    type Item = ParquetResult<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.pop().map(Ok)
    }
}

impl PageReader for PageQueue {
    fn get_next_page(&mut self) -> ParquetResult<Option<Page>> {
        Ok(self.pop())
    }

    fn peek_next_page(&mut self) -> ParquetResult<Option<PageMetadata>> {
        Ok(self.0.lock().pages.front().map(|page| PageMetadata {
            num_rows: None,
            num_levels: page.is_data_page().then(|| page.num_values() as usize),
            is_dict: page.is_dictionary_page(),
        }))
    }

    fn skip_next_page(&mut self) -> ParquetResult<()> {
        self.pop();
        Ok(())
    }

    fn at_record_boundary(&mut self) -> ParquetResult<bool> {
        let queued = self.0.lock();
        Ok(queued.has_last && queued.pages.is_empty())
    }
}

struct OneChunk(Option<PageQueue>);

impl Iterator for OneChunk {
    type Item = ParquetResult<Box<dyn PageReader>>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(Ok(Box::new(self.0.take()?)))
    }
}

impl PageIterator for OneChunk {}
