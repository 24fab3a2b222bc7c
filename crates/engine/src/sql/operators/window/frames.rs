//! An aggregate over each row's frame, in one partition.
//!
//! DataFusion's own loop keeps every row's value as an object until the last row, and looks neither at
//! those nor at the aggregate's state. Each value may be a list of the whole partition.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch, new_empty_array};
use arrow::compute::{concat, filter};
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::logical_expr::Accumulator;
use datafusion::logical_expr::window_state::{WindowAggState, WindowFrameContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::window::{
    AggregateWindowExpr, PlainAggregateWindowExpr, SlidingAggregateWindowExpr, WindowExpr,
};
use itertools::Itertools;
use rebundle_columnar::{Scale, unpinned, weight};

use crate::sql::operators::unspilled::{HARMLESS_BYTES, copies, fit};

const KEPT: &str = "the values that a window's aggregate keeps";
pub const GIVEN: &str = "the values that a window gives its rows";
/// So many values are made into an array, or go into a set, at a time.
const STEP_ROWS: usize = 8192;
/// To measure a state may take a pass over it, so that waits for this many rows, and for a part more.
const UNMEASURED_ROWS: usize = 256;
const UNMEASURED_PART: usize = 16;
/// What a state may take for each row, beside its value.
const ROW_BYTES: usize = size_of::<ScalarValue>();

/// A window function that is an aggregate.
#[derive(Clone, Copy)]
pub struct Framed<'a> {
    pub window: &'a dyn AggregateWindowExpr,
    pub aggregate: &'a AggregateFunctionExpr,
}

impl<'a> Framed<'a> {
    pub fn of(function: &'a dyn WindowExpr) -> Option<Self> {
        if let Some(plain) = function.as_any().downcast_ref::<PlainAggregateWindowExpr>() {
            return Some(Self { window: plain, aggregate: plain.get_aggregate_expr() });
        }
        let moving = function.as_any().downcast_ref::<SlidingAggregateWindowExpr>()?;
        Some(Self { window: moving, aggregate: moving.get_aggregate_expr() })
    }

    pub fn arguments(self, rows: &RecordBatch) -> Result<Arguments> {
        let passed = |condition: &Arc<dyn PhysicalExpr>| -> Result<_> {
            Ok(condition.evaluate(rows)?.into_array(rows.num_rows())?.as_boolean().clone())
        };
        let passed = self.window.filter_expr().map(passed).transpose()?;
        Ok(Arguments { values: self.window.evaluate_args(rows)?, passed })
    }
}

pub struct Arguments {
    values: Vec<ArrayRef>,
    /// By its `FILTER`.
    passed: Option<BooleanArray>,
}

impl Arguments {
    /// In those of these `rows` that pass.
    fn of(&self, rows: Range<usize>) -> Result<Vec<ArrayRef>> {
        let values = self.values.iter().map(|it| it.slice(rows.start, rows.len()));
        let Some(passed) = &self.passed else { return Ok(values.collect()) };
        let passed = passed.slice(rows.start, rows.len());
        Ok(values.map(|it| filter(&it, &passed)).try_collect()?)
    }
}

/// An aggregate's state. It fails before it would outgrow the slot.
pub struct Kept {
    state: Box<dyn Accumulator>,
    copies: usize,
    /// If it keeps distinct values.
    set: Option<Set>,
    /// Those that it has now.
    rows: usize,
    /// All that it was ever given.
    given_rows: usize,
    given_bytes: usize,
    /// The rows to come before it is measured again.
    due: usize,
}

/// Foresees when a hash table doubles, which takes more than all that it had.
#[derive(Default)]
struct Set {
    /// Whether its value is the number of its entries.
    is_counted: bool,
    /// At the last measurement.
    entries: usize,
    bytes: usize,
    /// The most that it grew by between two, and the entries before that.
    last_growth: usize,
    entries_before: usize,
}

impl Set {
    /// The bytes that it may ask for before it has so many `more` entries.
    fn next_table(&mut self, entries: usize, bytes: usize, more: usize) -> usize {
        let growth = bytes.saturating_sub(self.bytes);
        if growth > self.last_growth {
            (self.last_growth, self.entries_before) = (growth, self.entries);
        }
        (self.entries, self.bytes) = (entries, bytes);
        // It grew by half of the present table.
        if entries + more >= 2 * self.entries_before { 4 * self.last_growth } else { 0 }
    }
}

impl Kept {
    pub fn new(Framed { window, aggregate }: Framed) -> Result<Self> {
        let is_counted = aggregate.fun().name() == "count";
        let set = aggregate.is_distinct().then(|| Set { is_counted, ..Set::default() });
        Ok(Self {
            state: window.get_accumulator()?,
            copies: copies(aggregate),
            set,
            rows: 0,
            given_rows: 0,
            given_bytes: 0,
            due: UNMEASURED_ROWS,
        })
    }

    pub fn size(&self) -> usize {
        self.state.size()
    }

    /// Adds these `rows` to so many that it `has`.
    pub fn add(&mut self, arguments: &Arguments, rows: Range<usize>, has: usize) -> Result<()> {
        // A sum of doubles depends on where its batches end.
        let step = if self.set.is_some() { STEP_ROWS } else { rows.len().max(1) };
        for start in rows.clone().step_by(step) {
            let end = rows.end.min(start + step);
            self.state.update_batch(&arguments.of(start..end)?)?;
            (self.rows, self.given_rows) = (has + end - rows.start, self.given_rows + end - start);
            self.given_bytes += weight(&arguments.values, start..end, Scale::Memory);
            self.watch(end - start)?;
        }
        Ok(())
    }

    /// A list's own size counts all of each buffer that it has a slice of, however often.
    fn bytes(&self) -> usize {
        let own = self.state.size();
        let most = self.rows * (self.given_bytes / self.given_rows.max(1) + ROW_BYTES);
        if self.set.is_some() { own } else { own.min(most) }
    }

    /// It has just been given so many `new` rows.
    fn watch(&mut self, new: usize) -> Result<()> {
        self.due = self.due.saturating_sub(new);
        if self.due > 0 {
            return Ok(());
        }
        let (bytes, slots) = (self.bytes(), self.rows * ROW_BYTES);
        let entries = match &self.set {
            Some(set) if set.is_counted => i64::try_from(self.state.evaluate()?)? as usize,
            _ => self.rows,
        };
        self.due = UNMEASURED_ROWS.max(entries / UNMEASURED_PART);
        let growth = match &mut self.set {
            Some(set) => set.next_table(entries, bytes, self.due + new),
            // A list of values is copied when it grows, though not the bytes behind those.
            None => bytes.min(slots),
        };
        // Not every state knows its size.
        fit(KEPT, bytes.max(slots), growth.max(bytes * self.copies))
    }

    pub fn value(&mut self) -> Result<ScalarValue> {
        if self.copies > 0 {
            let bytes = self.bytes();
            fit(KEPT, bytes, bytes * self.copies)?;
        }
        self.state.evaluate()
    }
}

/// The same `value` for so many `rows`.
pub fn repeated(value: &ScalarValue, rows: usize) -> Result<ArrayRef> {
    if !value.data_type().is_nested() {
        fit(GIVEN, 0, weight(&[value.to_array()?], 0..1, Scale::Shared) * rows)?;
        return value.to_array_of_size(rows);
    }
    // Otherwise whoever keeps the rows would copy the bytes behind each one's views.
    let tight = [unpinned(&value.to_array()?)];
    fit(GIVEN, 0, weight(&tight, 0..1, Scale::Shared) * rows)?;
    ScalarValue::try_from_array(&tight[0], 0)?.to_array_of_size(rows)
}

/// Values of consecutive rows, which are to be one array.
#[derive(Default)]
pub struct Given {
    arrays: Vec<ArrayRef>,
    /// What joining them copies.
    bytes: usize,
}

impl Given {
    pub fn push(&mut self, values: ArrayRef) -> Result<()> {
        self.bytes += weight(std::slice::from_ref(&values), 0..values.len(), Scale::Shared);
        self.arrays.push(values);
        if self.arrays.len() > 1 { fit(GIVEN, self.bytes, self.bytes) } else { Ok(()) }
    }

    /// There must be some.
    pub fn joined(self) -> Result<ArrayRef> {
        Ok(concat(&self.arrays.iter().map(AsRef::as_ref).collect_vec())?)
    }
}

pub struct Frames {
    kept: Kept,
    /// Where its frame is among the rows, and the values that are yet to be taken.
    pub state: WindowAggState,
}

impl Frames {
    pub fn new(function: Framed) -> Result<Self> {
        let state = WindowAggState::new(function.window.field()?.data_type())?;
        Ok(Self { kept: Kept::new(function)?, state })
    }

    /// The values for all `rows` of a partition.
    pub fn of_all(function: Framed, rows: &RecordBatch) -> Result<ArrayRef> {
        let mut frames = Self::new(function)?;
        frames.advance(function, rows, true)?;
        Ok(frames.state.out_col)
    }

    /// Gives a value to each further row whose frame is within these `rows`.
    pub fn advance(&mut self, function: Framed, rows: &RecordBatch, is_end: bool) -> Result<()> {
        let (Framed { window, .. }, count) = (function, rows.num_rows());
        let arguments = function.arguments(rows)?;
        if window.is_constant_in_partition() {
            if is_end {
                self.kept.add(&arguments, 0..count, 0)?;
                self.state.out_col = repeated(&self.kept.value()?, count)?;
                self.state.last_calculated_index = count;
            }
            return Ok(());
        }
        let (Self { kept, state }, frame) = (self, window.get_window_frame());
        let order = window.order_by_columns(rows)?.into_iter().map(|it| it.values).collect_vec();
        let context = state.window_frame_ctx.get_or_insert_with(|| {
            let options = window.order_by().iter().map(|it| it.options).collect();
            WindowFrameContext::new(Arc::clone(frame), options)
        });
        let (mut given, grows) = (Given::default(), frame.start_bound.is_unbounded());
        let earlier =
            std::mem::replace(&mut state.out_col, new_empty_array(window.field()?.data_type()));
        if !earlier.is_empty() {
            given.push(earlier)?;
        }
        let (last, mut values, mut bytes) = (&mut state.window_frame_range, Vec::new(), 0);
        while state.last_calculated_index < count {
            let own = context.calculate_range(&order, last, count, state.last_calculated_index)?;
            if own.end == count && !(is_end || frame.is_causal()) {
                break;
            }
            if !own.is_empty() {
                let has = if grows { state.offset_pruned_rows + last.end } else { last.len() };
                kept.add(&arguments, last.end..own.end, has)?;
                last.end = own.end;
            }
            let Arguments { values: all, passed } = &arguments;
            let state_of = &mut kept.state;
            let value = window.get_aggregate_result_inside_range(
                last,
                &own,
                all,
                state_of,
                passed.as_ref(),
            )?;
            (*last, bytes) = (own, bytes + value.size());
            values.push(value);
            state.last_calculated_index += 1;
            if values.len() == STEP_ROWS || bytes >= HARMLESS_BYTES {
                given.push(unpinned(&ScalarValue::iter_to_array(values.drain(..))?))?;
                bytes = 0;
            }
        }
        if grows {
            // No row ever leaves the state, so none need be kept for that.
            last.start = last.end.saturating_sub(1);
        }
        if !values.is_empty() {
            given.push(unpinned(&ScalarValue::iter_to_array(values)?))?;
        }
        if !given.arrays.is_empty() {
            state.out_col = given.joined()?;
        }
        Ok(())
    }
}
