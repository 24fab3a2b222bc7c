//! Turns one row group into batches, one for each route at a time.
//!
//! All columns of a batch share half of the scan's memory, or what its caller lends, by what each
//! is expected to take.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions, new_null_array};
use arrow::buffer::BooleanBuffer;
use futures::future::try_join_all;
use rebundle_model::Span;

use super::column::{ColumnReader, Limits};
use super::demand::{Demand, RouteDemand, Supply};
use super::file::OpenFile;
use super::plan::{Held, Planned, SPILLED_AT_ONCE};
use super::projection::repeat;
use super::selection::Selection;
use super::spill::SpillFile;
use super::stock::unspilled;
use super::{Route, ScanBatch, ScanOptions};
use crate::Error;

/// The most rows that are tested at a time, unless a batch has more.
const TESTED_ROWS: usize = 128 << 10;
const STEP_ROWS: usize = 8192;
/// Keeps a dense array's offsets far below 2^31.
const MAX_BATCH_BYTES: usize = 256 << 20;

pub(super) struct GroupReader {
    /// The positions that have yet to be read.
    pub rows: Span,
    /// The position of the row group's first row.
    first_row: u64,
    file: Arc<OpenFile>,
    demand: Arc<Demand>,
    /// One for each of its columns.
    readers: Vec<ColumnReader>,
    /// The columns that have tests, the cheapest first.
    tested: Vec<usize>,
    /// About what their pages hold for each row.
    tested_width: usize,
    selection: Selection,
    /// Set until the readers have spilled.
    must_spill: bool,
    _credit: Arc<Held>,
}

impl GroupReader {
    pub fn new(Planned { file, group, chunks, credit }: Planned, options: &ScanOptions) -> Self {
        let limits = Limits {
            step_rows: options.batch_rows.clamp(1, STEP_ROWS),
            leaf_bytes: (options.memory / 2).min(MAX_BATCH_BYTES) / 2 / chunks.len().max(1),
            spills: group.spills,
            has_room: options.io.has_room.unwrap_or(|_| true),
        };
        let (mut chunks, demand) = (chunks.into_iter(), group.demand);
        let reader = |column| {
            let reader = ColumnReader::new(&file, group.index, column, &mut chunks, limits);
            reader.reversing(&options.little_endian)
        };
        let readers: Vec<_> = demand.columns.iter().map(reader).collect();
        let has_tests = |at: &usize| !demand.columns[*at].tests.is_empty();
        let mut tested: Vec<_> = (0..readers.len()).filter(has_tests).collect();
        tested.sort_by_key(|at| readers[*at].cost);
        let rows = file.footer.metadata().row_group(group.index).num_rows().max(1) as usize;
        let width = |at: &usize| size_of::<u32>() + readers[*at].cost / rows;
        Self {
            tested_width: tested.iter().map(width).sum(),
            rows: group.rows,
            first_row: group.first_row,
            file,
            demand,
            readers,
            tested,
            selection: Selection::default(),
            must_spill: limits.spills,
            _credit: credit,
        }
    }

    /// Passes at least one position, and none from `end` on.
    pub async fn next(
        &mut self,
        end: u64,
        lent: usize,
        options: &ScanOptions,
    ) -> Result<Vec<ScanBatch>, Error> {
        let [start, end] =
            [self.rows.start, end.min(self.rows.end)].map(|it| (it - self.first_row) as usize);
        let most = options.batch_rows.max(1);
        // For the pages that tests have opened, and the batch.
        let memory = lent.max(options.memory / 2).min(MAX_BATCH_BYTES);
        if self.must_spill {
            let file = SpillFile::create().map_err(|error| unspilled(&self.file, error))?;
            for readers in self.readers.chunks_mut(SPILLED_AT_ONCE) {
                try_join_all(readers.iter_mut().map(|reader| reader.spill(&file))).await?;
            }
            self.must_spill = false;
        }
        if start >= self.selection.rows.end {
            // If the first columns took all the room, the last would cut each stretch to one page, and
            // the others would be tested again and again.
            let fitting = (memory / 3 / self.tested_width.max(1)).max(STEP_ROWS);
            let count = (end - start).min(TESTED_ROWS.next_multiple_of(most));
            let count = count.div_ceil(count.div_ceil(fitting));
            self.selection = self.select(start..start + count, memory / 2).await?;
        }
        let rows = self.read(start..self.selection.end_after(start, most).min(end), memory).await?;
        self.rows.start = self.first_row + rows.end as u64;
        let take = |reader: &mut ColumnReader| reader.take(&self.selection, &rows);
        let arrays = self.readers.iter_mut().map(take).collect::<Result<Vec<_>, _>>()?;
        let batch = |(Route { schema, .. }, RouteDemand { lane, fields }): (&Route, &_)| {
            let kept = self.selection.mask(*lane, rows.clone());
            let count = kept.count_set_bits();
            let columns = fields.iter().zip(schema.fields()).map(|(supply, field)| {
                let array = match supply {
                    Supply::Read { column, output } => arrays[*column][*output].clone(),
                    Supply::Constant(value) => Some(repeat(value, count)),
                    Supply::Null => None,
                };
                array.unwrap_or_else(|| new_null_array(field.data_type(), count))
            });
            let count = RecordBatchOptions::new().with_row_count(Some(count));
            let batch =
                RecordBatch::try_new_with_options(schema.clone(), columns.collect(), &count)
                    .map_err(|error| Error::corrupt(&self.file.object.key, error))?;
            Ok(ScanBatch { batch, position: self.rows.start, kept })
        };
        options.routes.iter().zip(&self.demand.routes).map(batch).collect()
    }

    /// Tests `rows`, or the first of them if the pages of all do not fit in `room`.
    async fn select(
        &mut self,
        mut rows: Range<usize>,
        mut room: usize,
    ) -> Result<Selection, Error> {
        let every = |is_open: &bool| match is_open {
            true => BooleanBuffer::new_set(rows.len()),
            false => BooleanBuffer::new_unset(rows.len()),
        };
        let mut masks: Vec<_> = self.demand.open_lanes.iter().map(every).collect();
        for at in &self.tested {
            let (reader, column) = (&mut self.readers[*at], &self.demand.columns[*at]);
            let testers = column.tests.iter().flat_map(|test| &test.lanes);
            let wanted = any(&masks, testers.chain(column.outputs.iter().map(|it| &it.lane)));
            rows.end = reader.hold(rows.start, &wanted, room).await?;
            room = room.saturating_sub(reader.held_memory());
            masks.iter_mut().for_each(|mask| *mask = mask.slice(0, rows.len()));
            let left: Vec<_> = column.tests.iter().map(|it| any(&masks, it.lanes.iter())).collect();
            let passed = reader.test(rows.clone(), &column.tests, &left)?;
            for (test, passed) in column.tests.iter().zip(passed) {
                test.lanes.iter().for_each(|lane| masks[*lane] = &masks[*lane] & &passed);
            }
        }
        for at in self.tested.iter().filter(|at| self.demand.columns[**at].outputs.is_empty()) {
            self.readers[*at].release(rows.end);
        }
        Ok(Selection::new(rows, masks))
    }

    /// Reads `rows` of every column, or the first of them if not all fit.
    async fn read(&mut self, mut rows: Range<usize>, memory: usize) -> Result<Range<usize>, Error> {
        let held: usize = self.readers.iter().map(ColumnReader::held_memory).sum();
        let memory = memory - held.min(memory / 2);
        // A column that cuts the batch short leaves the earlier ones with rows to copy again.
        let (mut shares, aim) = (self.expected_memory(&rows), memory / 8 * 7);
        let all: usize = shares.iter().sum();
        if all > aim {
            rows.end = rows.start + (rows.len() * aim / all).max(1);
            shares = self.expected_memory(&rows);
        }
        let mut spare = memory.saturating_sub(shares.iter().sum());
        let least = memory / 4 / self.readers.len().max(1);
        for (reader, share) in self.readers.iter_mut().zip(shares) {
            rows.end = reader.read(&self.selection, rows.end, (share + spare).max(least)).await?;
            spare = (share + spare).saturating_sub(reader.output_memory());
        }
        Ok(rows)
    }

    fn expected_memory(&self, rows: &Range<usize>) -> Vec<usize> {
        self.readers.iter().map(|reader| reader.expected_memory(&self.selection, rows)).collect()
    }
}

/// The rows that are left in any of `lanes`.
fn any<'a>(masks: &[BooleanBuffer], lanes: impl Iterator<Item = &'a usize>) -> BooleanBuffer {
    lanes.map(|lane| masks[*lane].clone()).reduce(|a, b| &a | &b).expect("a test has a lane")
}
