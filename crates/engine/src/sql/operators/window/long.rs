//! One partition that is too long to hold, computed a batch at a time.
//!
//! Only the rows and columns that a frame still needs are kept. If any function is a [`Total`], or may
//! have to read far ahead, the partition first goes to scratch and is read back from there.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, NullArray, RecordBatch};
use arrow::compute::concat_batches;
use datafusion::error::Result;
use datafusion::logical_expr::WindowFrameUnits;
use datafusion::logical_expr::window_state::{PartitionBatchState, WindowAggState};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::window::{
    PartitionBatches, PartitionKey, PartitionWindowAggStates, WindowEvalContext, WindowExpr,
};
use futures::{StreamExt, TryStreamExt};
use rebundle_columnar::{Scale, unpinned, weight};

use super::frames::{Framed, Frames, GIVEN};
use super::kernels::{condition, picks_in_frames, standard};
use super::lead::Lead;
use super::totals::{Total, lists};
use super::{Pass, Windows, of_partition, run_on};
use crate::batches::{assemble, unpin, visible_bytes};
use crate::sql::operators::bounded::{Rows, scratch};
use crate::sql::operators::unspilled::fit;

const FRAME: &str = "the rows of a window's frame";

pub struct Long {
    first_row: RecordBatch,
    functions: Vec<Function>,
    /// The columns that moving functions use, and those that must be held whole.
    used: HashSet<usize>,
    held: HashSet<usize>,
    /// One partition: the rows of those functions' frames. Columns that they do not use are null.
    frames: PartitionBatches,
    /// For each batch that they have seen and that awaits their values, its rows.
    awaited: VecDeque<usize>,
    source: Source,
}

enum Function {
    Total(Total),
    Lead(Lead),
    /// An aggregate that needs only rows nearby.
    Framed(Box<Frames>),
    /// DataFusion's state of any other such function, for that one partition.
    Moving(PartitionWindowAggStates),
    /// The values that are yet to be given, of one that needs all rows of its columns at once.
    AtOnce(ArrayRef),
}

enum Source {
    /// The window's input. These are the batches that await values.
    Input(VecDeque<RecordBatch>),
    /// One file, as the moving functions read it and as the output does.
    Scratch { ahead: Rows, behind: Rows },
}

impl Long {
    /// `None` if a function lists rows to the end of the partition, which would be too large too.
    pub fn new(windows: &Windows, first_row: RecordBatch) -> Result<Option<Self>> {
        let (mut functions, mut used, mut held) = (Vec::new(), HashSet::new(), HashSet::new());
        for function in &windows.functions {
            functions.push(match Total::new(function)? {
                Some(total) => Function::Total(total),
                None if let Some(lead) = Lead::new(function.as_ref()) => Function::Lead(lead),
                None if function.uses_bounded_memory() => {
                    used.extend(columns_of(function.as_ref()));
                    match Framed::of(function.as_ref()) {
                        Some(aggregate) => Function::Framed(Frames::new(aggregate)?.into()),
                        None => Function::Moving(Default::default()),
                    }
                }
                None if lists(function.as_ref()) => return Ok(None),
                None => {
                    held.extend(columns_of(function.as_ref()));
                    Function::AtOnce(Arc::new(NullArray::new(0)))
                }
            });
        }
        let none = PartitionBatchState::new(narrowed(&first_row, &used)?.schema());
        let frames = [(PartitionKey::new(), none)].into_iter().collect();
        let source = Source::Input(VecDeque::new());
        Ok(Some(Self {
            first_row,
            functions,
            used,
            held,
            frames,
            awaited: VecDeque::new(),
            source,
        }))
    }

    fn totals(&mut self) -> impl Iterator<Item = &mut Total> {
        self.functions.iter_mut().filter_map(|function| match function {
            Function::Total(total) => Some(total),
            _ => None,
        })
    }

    fn moving(&mut self) -> impl Iterator<Item = &mut WindowAggState> {
        self.functions.iter_mut().filter_map(|function| match function {
            Function::Total(_) | Function::Lead(_) | Function::AtOnce(_) => None,
            Function::Framed(frames) => Some(&mut frames.state),
            Function::Moving(states) => Some(&mut states[0].state),
        })
    }

    /// Shows the moving functions the partition's next rows, or its end.
    fn look_at(&mut self, windows: &Windows, rows: Option<RecordBatch>) -> Result<()> {
        match rows {
            Some(rows) => {
                self.frames[0].extend(&narrowed(&rows, &self.used)?)?;
                self.awaited.push_back(rows.num_rows());
                if let Source::Input(batches) = &mut self.source {
                    batches.push_back(rows);
                }
            }
            None => self.frames[0].is_end = true,
        }
        for (function, expr) in self.functions.iter_mut().zip(&windows.functions) {
            match function {
                Function::Framed(frames) => {
                    let aggregate = Framed::of(expr.as_ref()).expect("it is an aggregate");
                    frames.advance(
                        aggregate,
                        &self.frames[0].record_batch,
                        self.frames[0].is_end,
                    )?;
                }
                Function::Moving(states) => {
                    expr.evaluate_stateful(&self.frames, states, &WindowEvalContext::default())?;
                }
                Function::Total(_) | Function::Lead(_) | Function::AtOnce(_) => {}
            }
        }
        let held = self.frames[0].record_batch.num_rows();
        let needed =
            self.moving().map(|it| it.window_frame_range.start.min(it.last_calculated_index));
        let passed = needed.fold(held, usize::min);
        if passed > 0 {
            self.moving().for_each(|state| state.prune_state(passed));
            let rows = &mut self.frames[0].record_batch;
            *rows = rows.slice(passed, held - passed);
            let bytes = visible_bytes(rows);
            fit(FRAME, bytes, bytes)?;
            *rows = unpin(rows.clone())?;
        }
        Ok(())
    }

    /// The next batch with its values, if they are all there.
    async fn output(&mut self, windows: &Windows) -> Result<Option<RecordBatch>> {
        let Some(&count) = self.awaited.front() else { return Ok(None) };
        if self.moving().any(|state| state.out_col.len() < count) {
            return Ok(None);
        }
        self.awaited.pop_front();
        let rows = match &mut self.source {
            Source::Input(batches) => batches.pop_front(),
            Source::Scratch { behind, .. } => behind.try_next().await?,
        };
        let rows = rows.expect("it has been read before");
        let mut columns = rows.columns().to_vec();
        for (function, expr) in self.functions.iter_mut().zip(&windows.functions) {
            columns.push(match function {
                Function::Total(total) => total.values(&rows)?,
                Function::Lead(lead) => lead.values(expr.as_ref(), &rows).await?,
                Function::Framed(frames) => take_front(&mut frames.state.out_col, count)?,
                Function::Moving(states) => take_front(&mut states[0].state.out_col, count)?,
                Function::AtOnce(values) => take_front(values, count)?,
            });
        }
        Ok(Some(assemble(&windows.output, columns, count)?))
    }
}

fn columns_of(function: &dyn WindowExpr) -> Vec<usize> {
    let (arguments, order) =
        (function.expressions(), function.order_by().iter().map(|key| &key.expr));
    let exprs = arguments.iter().chain(order).chain(condition(function));
    exprs.flat_map(collect_columns).map(|column| column.index()).collect()
}

/// The same columns in the same places, but only those that are `used` take any memory.
fn narrowed(rows: &RecordBatch, used: &HashSet<usize>) -> Result<RecordBatch> {
    let nulls: ArrayRef = Arc::new(NullArray::new(rows.num_rows()));
    let columns = rows.schema_ref().fields().iter().enumerate().map(|(at, field)| {
        (field.name(), Arc::clone(if used.contains(&at) { rows.column(at) } else { &nulls }), true)
    });
    // A batch needs a column.
    let last = (&String::new(), Arc::clone(&nulls), true);
    Ok(RecordBatch::try_from_iter_with_nullable(columns.chain([last]))?)
}

fn take_front(values: &mut ArrayRef, rows: usize) -> Result<ArrayRef> {
    if rows < values.len() {
        let copied = 0..values.len().min(2 * rows);
        fit(GIVEN, 0, weight(std::slice::from_ref(values), copied, Scale::Memory))?;
    }
    let (front, rest) = (values.slice(0, rows), values.slice(rows, values.len() - rows));
    // Copying many for each batch that is taken would cost more than it frees.
    *values = if rest.len() <= rows { unpinned(&rest) } else { rest };
    Ok(unpinned(&front))
}

/// Whether a row's value may wait for any number of later rows, which tie with it.
fn reads_ties(function: &Arc<dyn WindowExpr>) -> bool {
    let has_frame = standard(function.as_ref()).is_none() || picks_in_frames(function.as_ref());
    has_frame && function.get_window_frame().units != WindowFrameUnits::Rows
}

impl Pass {
    /// Makes the open partition a long one, and shows it to the totals.
    pub(super) async fn begin(&mut self, mut long: Long) -> Result<Long> {
        self.open.drain(..).rev().for_each(|batch| self.unread.push_front(batch));
        let all_move =
            long.functions.iter().all(|it| matches!(it, Function::Framed(_) | Function::Moving(_)));
        if all_move && !self.windows.functions.iter().any(reads_ties) {
            return Ok(long);
        }
        let scratch = scratch(&self.context, long.first_row.schema());
        let mut file = scratch.create_in_progress_file("a window's partition")?;
        let (mut held, mut held_bytes) = (Vec::new(), 0);
        while let Some(rows) = self.read_partition(&long.first_row).await? {
            long.totals().try_for_each(|total| total.add(&rows))?;
            let kept = narrowed(&rows, &long.held)?;
            // Joining the batches copies them.
            if !long.held.is_empty() {
                held_bytes += 2 * visible_bytes(&kept);
            }
            let total_bytes: usize = long.totals().map(|total| total.size()).sum();
            self.memory.try_resize(held_bytes + total_bytes)?;
            held.push(unpin(kept)?);
            file.append_batch(&unpin(rows)?)?;
        }
        let held = concat_batches(held[0].schema_ref(), &held)?;
        for (function, expr) in long.functions.iter_mut().zip(&self.windows.functions) {
            if let Function::AtOnce(values) = function {
                *values = of_partition(expr.as_ref(), &held)?;
            }
        }
        let file = file.finish()?.expect("a partition has a row");
        let read = || scratch.read_spill_as_stream_unbuffered(Arc::clone(&file), None);
        for function in &mut long.functions {
            if let Function::Lead(lead) = function {
                lead.read_from(read()?.boxed());
            }
        }
        long.source = Source::Scratch { ahead: read()?.boxed(), behind: read()?.boxed() };
        Ok(long)
    }

    /// The long partition's next output, or `None` at its end.
    pub(super) async fn advance(&mut self, mut long: Long) -> Result<Option<RecordBatch>> {
        loop {
            if let Some(output) = long.output(&self.windows).await? {
                self.long = Some(long);
                return Ok(Some(output));
            }
            self.memory.free();
            if long.frames[0].is_end {
                assert!(long.awaited.is_empty(), "a window function gave too few values");
                return Ok(None);
            }
            let rows = match &mut long.source {
                Source::Input(_) => self.read_partition(&long.first_row).await?,
                Source::Scratch { ahead, .. } => ahead.try_next().await?,
            };
            long.look_at(&self.windows, rows)?;
            // A frame cannot spill, so it may go past its share.
            let frame_bytes = visible_bytes(&long.frames[0].record_batch);
            let _counted_if_it_fits = self.memory.try_grow(frame_bytes);
            let waiting: usize = match &long.source {
                Source::Input(batches) => batches.iter().map(visible_bytes).sum(),
                Source::Scratch { .. } => 0,
            };
            // The frame is copied whenever it grows, but for the bytes behind its views.
            let frame = &long.frames[0].record_batch;
            let copied = weight(frame.columns(), 0..frame.num_rows(), Scale::Shared);
            fit(FRAME, frame_bytes + waiting, copied)?;
        }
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
