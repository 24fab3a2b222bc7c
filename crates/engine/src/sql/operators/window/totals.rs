//! Functions that must see all of a partition before its first row, but need not hold it.
//!
//! As in `x / sum(x) OVER ()` or `ntile(100)`, a first pass learns a little, and a second gives values.

use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, RecordBatch, UInt64Array};
use arrow::compute::concat;
use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::logical_expr::PartitionEvaluator;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::window::StandardWindowFunctionExpr;
use datafusion::physical_plan::windows::WindowExpr;
use itertools::Itertools;
use rebundle_columnar::unpinned;
use rebundle_sql::LISTING;

use super::frames::{Framed, Kept, repeated};
use super::kernels::standard;
use super::{run_on, runs};

pub struct Total {
    function: Arc<dyn WindowExpr>,
    state: State,
    /// The rows of the first pass, and those of the second so far.
    rows: usize,
    given: usize,
}

enum State {
    Aggregate(Kept),
    /// `first_value` or `last_value` of the partition, as far as it has been seen.
    Edge(Box<dyn PartitionEvaluator>, Option<ArrayRef>),
    /// What those become for the second pass.
    Constant(ScalarValue),
    Tiles(usize),
    /// `cume_dist`, or else `percent_rank`.
    Share {
        is_cumulative: bool,
        peers: Peers,
    },
}

/// The runs of rows that the order cannot tell apart, if they reach the end of a batch.
#[derive(Default)]
struct Peers {
    runs: Vec<Range<usize>>,
    last_row: Option<RecordBatch>,
}

impl Total {
    /// `None` if it is no such function.
    pub fn new(function: &Arc<dyn WindowExpr>) -> Result<Option<Self>> {
        let state = State::new(function.as_ref())?;
        Ok(state.map(|state| Self { function: Arc::clone(function), state, rows: 0, given: 0 }))
    }

    /// The first pass, in batches that are not empty.
    pub fn add(&mut self, rows: &RecordBatch) -> Result<()> {
        let function = self.function.as_ref();
        match &mut self.state {
            State::Aggregate(state) => {
                let arguments =
                    Framed::of(function).expect("it is an aggregate").arguments(rows)?;
                state.add(&arguments, 0..rows.num_rows(), self.rows)?;
            }
            State::Edge(pick, picked) => {
                let values = function.evaluate_args(rows)?.swap_remove(0);
                let values =
                    concat(&picked.iter().chain([&values]).map(AsRef::as_ref).collect_vec())?;
                let all = 0..values.len();
                *picked = Some(unpinned(&pick.evaluate_ranges(&[values], &[all])?));
            }
            State::Share { peers, .. } => peers.add(function, rows, self.rows)?,
            State::Constant(_) | State::Tiles(_) => {}
        }
        self.rows += rows.num_rows();
        Ok(())
    }

    pub fn size(&self) -> usize {
        if let State::Aggregate(state) = &self.state { state.size() } else { 0 }
    }

    /// The second pass, in the same batches.
    pub fn values(&mut self, rows: &RecordBatch) -> Result<ArrayRef> {
        let (all, places) = (self.rows, self.given..self.given + rows.num_rows());
        let values: ArrayRef = match &mut self.state {
            State::Aggregate(state) => {
                self.state = State::Constant(state.value()?);
                return self.values(rows);
            }
            State::Edge(_, picked) => {
                let picked = picked.as_ref().expect("a partition has a row");
                self.state = State::Constant(ScalarValue::try_from_array(picked, 0)?);
                return self.values(rows);
            }
            State::Constant(value) => repeated(value, places.len())?,
            State::Tiles(tiles) => {
                let tiles = places.clone().map(|row| tile(row, all, *tiles) as u64 + 1);
                Arc::new(UInt64Array::from_iter_values(tiles))
            }
            State::Share { is_cumulative, peers } => {
                let shares = runs(rows, self.function.order_by())?.into_iter().flat_map(|run| {
                    let whole = peers.whole(places.start + run.start..places.start + run.end);
                    let share = match is_cumulative {
                        true => whole.end as f64 / all as f64,
                        false => whole.start as f64 / (all - 1).max(1) as f64,
                    };
                    repeat_n(share, run.len())
                });
                Arc::new(Float64Array::from(shares.collect_vec()))
            }
        };
        self.given = places.end;
        Ok(values)
    }
}

pub fn lists(function: &dyn WindowExpr) -> bool {
    Framed::of(function).is_some_and(|it| LISTING.contains(&it.aggregate.fun().name()))
}

impl State {
    fn new(function: &dyn WindowExpr) -> Result<Option<Self>> {
        if let Some(total) = Framed::of(function) {
            let is_small = total.window.is_constant_in_partition() && !lists(function);
            return is_small.then(|| Kept::new(total).map(Self::Aggregate)).transpose();
        }
        let Some(call) = standard(function) else { return Ok(None) };
        let frame = function.get_window_frame();
        let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
        Ok(match call.fun().name() {
            "first_value" | "last_value" if is_whole => {
                Some(Self::Edge(call.create_evaluator()?, None))
            }
            "ntile" => call.expressions().first().and_then(|tiles| {
                let tiles = tiles.downcast_ref::<Literal>()?.value().cast_to(&DataType::UInt64);
                let tiles = u64::try_from(tiles.ok()?).ok().filter(|tiles| *tiles > 0)?;
                Some(Self::Tiles(tiles as usize))
            }),
            name @ ("percent_rank" | "cume_dist") => {
                Some(Self::Share { is_cumulative: name == "cume_dist", peers: Peers::default() })
            }
            _ => None,
        })
    }
}

impl Peers {
    /// `rows` follow so many others.
    fn add(&mut self, function: &dyn WindowExpr, rows: &RecordBatch, before: usize) -> Result<()> {
        let (order, end) = (function.order_by(), before + rows.num_rows());
        if let Some((last_row, open)) = self.last_row.as_ref().zip(self.runs.last_mut()) {
            open.end += run_on(last_row, rows, order)?;
        }
        if self.runs.last().is_none_or(|open| open.end < end) {
            self.runs.push(before + runs(rows, order)?.pop().unwrap_or_default().start..end);
        }
        self.last_row = Some(rows.slice(rows.num_rows() - 1, 1));
        Ok(())
    }

    /// All peers of those in one batch.
    fn whole(&self, part: Range<usize>) -> Range<usize> {
        let known = &self.runs[self.runs.partition_point(|run| run.end <= part.start)];
        if known.contains(&part.start) { known.clone() } else { part }
    }
}

/// Which of `tiles` a row falls in, from zero. The first tiles each get one of the rows left over.
fn tile(row: usize, rows: usize, tiles: usize) -> usize {
    let (size, larger) = (rows / tiles, rows % tiles);
    match row.checked_sub(larger * (size + 1)) {
        Some(beyond) => larger + beyond / size,
        None => row / (size + 1),
    }
}
