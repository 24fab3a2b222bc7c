//! One partition that is too long to hold, computed a batch at a time.
//!
//! Only the rows that a frame still needs are kept. If any function is a [`Total`], the partition
//! first goes to scratch, and is read back from there.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::error::Result;
use datafusion::logical_expr::window_state::{PartitionBatchState, WindowAggState};
use datafusion::physical_expr::window::{
    PartitionBatches, PartitionKey, PartitionWindowAggStates, WindowEvalContext,
};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use rebundle_columnar::unpinned;

use super::totals::Total;
use super::{Pass, Windows, run_on};
use crate::batches::{assemble, unpin, visible_bytes};
use crate::sql::operators::bounded::{Rows, scratch};

pub struct Long {
    first_row: RecordBatch,
    /// Set if the rest of the partition is there, and not in the input.
    spilled: Option<Rows>,
    functions: Vec<Function>,
    /// One partition. Its rows have the input's columns, and then those of the totals.
    held: PartitionBatches,
    schema: SchemaRef,
    /// How many of them have been given out already.
    given: usize,
}

enum Function {
    Total(Total),
    /// DataFusion's state of a function that needs only rows nearby, for that one partition.
    Moving(PartitionWindowAggStates),
}

impl Long {
    /// `None` if a function needs all rows at once.
    pub fn new(windows: &Windows, first_row: RecordBatch) -> Result<Option<Self>> {
        let (mut fields, mut functions) = (first_row.schema().fields().to_vec(), Vec::new());
        for (function, field) in
            windows.functions.iter().zip(&windows.output.fields()[fields.len()..])
        {
            functions.push(match Total::new(function)? {
                Some(total) => {
                    fields.push(Arc::clone(field));
                    Function::Total(total)
                }
                None if function.uses_bounded_memory() => Function::Moving(Default::default()),
                None => return Ok(None),
            });
        }
        let schema = Arc::new(Schema::new(fields));
        let held = [(PartitionKey::new(), PartitionBatchState::new(Arc::clone(&schema)))];
        let held = held.into_iter().collect();
        Ok(Some(Self { first_row, spilled: None, functions, held, schema, given: 0 }))
    }

    fn totals(&mut self) -> impl Iterator<Item = &mut Total> {
        self.functions.iter_mut().filter_map(|function| match function {
            Function::Total(total) => Some(total),
            Function::Moving(_) => None,
        })
    }

    fn moving(&mut self) -> impl Iterator<Item = &mut WindowAggState> {
        self.functions.iter_mut().filter_map(|function| match function {
            Function::Total(_) => None,
            Function::Moving(states) => Some(&mut states[0].state),
        })
    }

    /// Takes the partition's next rows, or its end. Gives the output of all rows that now have one.
    fn compute(&mut self, windows: &Windows, rows: Option<RecordBatch>) -> Result<RecordBatch> {
        match rows {
            Some(rows) => {
                let totals: Vec<_> =
                    self.totals().map(|total| total.values(&rows)).try_collect()?;
                let columns = [rows.columns(), &totals].concat();
                self.held[0].extend(&assemble(&self.schema, columns, rows.num_rows())?)?;
            }
            None => self.held[0].is_end = true,
        }
        for (function, expr) in self.functions.iter_mut().zip(&windows.functions) {
            if let Function::Moving(states) = function {
                expr.evaluate_stateful(&self.held, states, &WindowEvalContext::default())?;
            }
        }
        let waiting = self.held[0].record_batch.num_rows() - self.given;
        let ready = self.moving().map(|state| state.out_col.len()).fold(waiting, usize::min);
        let (_, mut columns, _) = self.held[0].record_batch.slice(self.given, ready).into_parts();
        let mut totals = columns.split_off(self.first_row.num_columns()).into_iter();
        columns.extend(self.functions.iter_mut().map(|function| match function {
            Function::Total(_) => totals.next().expect("each has a column"),
            Function::Moving(states) => take_front(&mut states[0].state.out_col, ready),
        }));
        self.given += ready;
        self.let_go()?;
        Ok(assemble(&windows.output, columns, ready)?)
    }

    /// Of the rows that have been given out, and lie before every frame.
    fn let_go(&mut self) -> Result<()> {
        let given = self.given;
        let needed =
            self.moving().map(|it| it.window_frame_range.start.min(it.last_calculated_index));
        let done = needed.fold(given, usize::min);
        if done > 0 {
            self.moving().for_each(|state| state.prune_state(done));
            let rows = &mut self.held[0].record_batch;
            *rows = unpin(rows.slice(done, rows.num_rows() - done))?;
            self.given -= done;
        }
        Ok(())
    }
}

fn take_front(values: &mut ArrayRef, rows: usize) -> ArrayRef {
    let front = unpinned(&values.slice(0, rows));
    *values = unpinned(&values.slice(rows, values.len() - rows));
    front
}

impl Pass {
    /// Makes the open partition a long one, and shows it to the totals.
    pub(super) async fn begin(&mut self, mut long: Long) -> Result<Long> {
        self.open.drain(..).rev().for_each(|batch| self.unread.push_front(batch));
        if long.totals().next().is_none() {
            return Ok(long);
        }
        let scratch = scratch(&self.context, long.first_row.schema());
        let mut file = scratch.create_in_progress_file("a window's partition")?;
        while let Some(rows) = self.read_partition(&long.first_row).await? {
            long.totals().try_for_each(|total| total.add(&rows))?;
            self.memory.try_resize(long.totals().map(|total| total.size()).sum())?;
            file.append_batch(&unpin(rows)?)?;
        }
        let file = file.finish()?.expect("a partition has a row");
        long.spilled = Some(scratch.read_spill_as_stream_unbuffered(file, None)?.boxed());
        Ok(long)
    }

    pub(super) async fn advance(&mut self, mut long: Long) -> Result<RecordBatch> {
        let rows = match &mut long.spilled {
            Some(spilled) => spilled.try_next().await?,
            None => self.read_partition(&long.first_row).await?,
        };
        let goes_on = rows.is_some();
        let output = long.compute(&self.windows, rows)?;
        self.memory.free();
        if goes_on {
            // A frame cannot spill, so it may go past its share, as far as the slot's own limit.
            let _counted_if_it_fits =
                self.memory.try_grow(visible_bytes(&long.held[0].record_batch));
            self.long = Some(long);
        }
        Ok(output)
    }

    /// The next rows, if they are of the same partition as `first_row`.
    async fn read_partition(&mut self, first_row: &RecordBatch) -> Result<Option<RecordBatch>> {
        let Some(batch) = self.read().await? else { return Ok(None) };
        let rows = run_on(first_row, &batch, &self.windows.keys)?;
        if rows < batch.num_rows() {
            self.unread.push_front(batch.slice(rows, batch.num_rows() - rows));
        }
        Ok((rows > 0).then(|| batch.slice(0, rows)))
    }
}
