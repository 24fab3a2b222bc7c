//! Turns one row group into batches, one for each route at a time.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field};
use futures::future::try_join_all;
use rebundle_model::Span;

use super::column::{ColumnReader, Limits};
use super::plan::{Held, OpenFile, Planned, SPILLED_AT_ONCE, Tests};
use super::selection::Selection;
use super::spill::SpillFile;
use super::stock::unspilled;
use super::{Route, ScanBatch, ScanOptions};
use crate::Error;
use crate::types::{cast_stored, scan_type};

/// Rows are tested this far ahead, so that a page is done with while it is still in the cache.
const TESTED_ROWS: usize = 128 << 10;
const STEP_ROWS: usize = 8192;
/// Keeps a dense array's offsets far below 2^31.
const MAX_LEAF_BYTES: usize = 64 << 20;

pub(super) struct GroupReader {
    /// The positions that have yet to be read.
    pub rows: Span,
    /// The position of the row group's first row.
    first_row: u64,
    file: Arc<OpenFile>,
    /// For the first of the readers.
    tests: Vec<Tests>,
    /// For each route, whether any row could take it.
    open_routes: Vec<bool>,
    selection: Selection,
    /// Set until the readers have spilled.
    must_spill: bool,
    readers: Vec<ColumnReader>,
    /// Those of them that serve routes. The one that last cut a batch short is first.
    delivered: Vec<usize>,
    _credit: Arc<Held>,
}

impl GroupReader {
    pub fn new(Planned { file, group, chunks, credit }: Planned, options: &ScanOptions) -> Self {
        let leaf_bytes = (options.memory / 4 / chunks.len().max(1)).min(MAX_LEAF_BYTES);
        let shared = group.delivered.iter().filter(|at| **at < group.tests.len()).count();
        let limits = Limits {
            held_bytes: options.memory / 8 / shared.max(1),
            step_rows: options.batch_rows.clamp(1, STEP_ROWS),
            leaf_bytes,
            spills: group.spills,
        };
        let mut chunks = chunks.into_iter();
        let reader = |leaves| {
            let reader = ColumnReader::new(&file, group.index, leaves, &mut chunks, limits);
            reader.reversing(&options.little_endian)
        };
        let mut readers: Vec<_> = group.columns.into_iter().map(reader).collect();
        for at in &group.delivered {
            let reader = &mut readers[*at];
            for (route, Route { schema, .. }) in options.routes.iter().enumerate() {
                if let Some((_, field)) = schema.column_with_name(reader.name()) {
                    reader.serve(route, field.data_type());
                }
            }
        }
        let (rows, first_row, open_routes) = (group.rows, group.first_row, group.open_routes);
        let selection = Selection::default();
        Self {
            rows,
            first_row,
            file,
            tests: group.tests,
            open_routes,
            selection,
            must_spill: limits.spills,
            readers,
            delivered: group.delivered,
            _credit: credit,
        }
    }

    /// Passes at least one position, and none from `end` on.
    pub async fn next(&mut self, end: u64, options: &ScanOptions) -> Result<Vec<ScanBatch>, Error> {
        let (start, most) =
            ((self.rows.start - self.first_row) as usize, options.batch_rows.max(1));
        if self.must_spill {
            let file = SpillFile::create().map_err(|error| unspilled(&self.file, error))?;
            for readers in self.readers[self.tests.len()..].chunks_mut(SPILLED_AT_ONCE) {
                try_join_all(readers.iter_mut().map(|reader| reader.spill(&file))).await?;
            }
            self.must_spill = false;
        }
        if start >= self.selection.rows.end {
            self.selection = self.select(start, most).await?;
        }
        let until = self.selection.end_after(start, most) as u64;
        let mut until = until.min(end - self.first_row) as usize;
        for place in 0..self.delivered.len() {
            let reached = self.readers[self.delivered[place]].read(&self.selection, until).await?;
            if reached < until {
                // It will then set the next batch's length before the others decode too much.
                self.delivered[..=place].rotate_right(1);
                until = reached;
            }
        }
        self.rows.start = self.first_row + until as u64;
        let routes = options.routes.iter().enumerate();
        let batch = |(index, route)| {
            let kept = self.selection.mask(index, start..until);
            let batch = self.assemble(index, route, kept.count_set_bits())?;
            Ok(ScanBatch { batch, position: self.rows.start, kept })
        };
        routes.map(batch).collect()
    }

    async fn select(&mut self, start: usize, batch_rows: usize) -> Result<Selection, Error> {
        let mut count =
            self.rows.len().min(TESTED_ROWS.next_multiple_of(batch_rows) as u64) as usize;
        let every = |is_open: &bool| match is_open {
            true => BooleanBuffer::new_set(count),
            false => BooleanBuffer::new_unset(count),
        };
        let mut masks: Vec<_> = self.open_routes.iter().map(every).collect();
        for (tests, reader) in self.tests.iter().zip(&mut self.readers) {
            let asking = tests.routes.iter().flat_map(|routes| &masks[routes.clone()]);
            let wanted = asking.cloned().reduce(|any, mask| &any | &mask).expect("a route asks");
            let passed = reader.test(start, &wanted, &tests.predicates).await?;
            count = passed[0].len();
            masks.iter_mut().for_each(|mask| *mask = mask.slice(0, count));
            for (routes, passed) in tests.routes.iter().zip(passed) {
                masks[routes.clone()].iter_mut().for_each(|mask| *mask &= &passed);
            }
        }
        Ok(Selection::new(start..start + count, masks))
    }

    fn assemble(&mut self, index: usize, route: &Route, rows: usize) -> Result<RecordBatch, Error> {
        let key = &self.file.object.key;
        let mut columns = Vec::with_capacity(route.schema.fields().len());
        for field in route.schema.fields() {
            let at = self.delivered.iter().find(|at| self.readers[**at].name() == field.name());
            columns.push(match at.filter(|_| rows > 0) {
                Some(at) => deliver(self.readers[*at].take(index, rows)?, field, key)?,
                None => new_null_array(field.data_type(), rows),
            });
        }
        let count = RecordBatchOptions::new().with_row_count(Some(rows));
        RecordBatch::try_new_with_options(route.schema.clone(), columns, &count)
            .map_err(|error| Error::corrupt(key, error))
    }
}

/// From a file's own type to the one that a route wants.
fn deliver(stored: ArrayRef, field: &Field, key: &str) -> Result<ArrayRef, Error> {
    let inexact = |loss| Error::corrupt(key, format!("column `{}` {loss}", field.name()));
    match field.data_type() {
        dense @ (DataType::Binary | DataType::Utf8) if dense != stored.data_type() => {
            let views = cast_stored(&stored, &scan_type(dense)).map_err(inexact)?;
            cast(&views, dense).map_err(|error| Error::corrupt(key, error))
        }
        ty => cast_stored(&stored, ty).map_err(inexact),
    }
}
