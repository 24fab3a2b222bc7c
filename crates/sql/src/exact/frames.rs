//! Makes an aggregate over a window depend on the rows of its frame, in their order, and no others.
//!
//! DataFusion moves a frame by subtracting the rows that leave it. With doubles, one amount of 1e30
//! or one NaN then spoils every later sum. And to save a sort it runs a window backwards, which
//! makes a running total such a frame, and turns a list round. It also takes a moving `count` never
//! to fall, and so leaves out a sort by it.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::compute::concat;
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, ExprSchemable, GroupsAccumulator, Signature,
    WindowFunctionDefinition,
};
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use itertools::Itertools;

use super::refuse;

/// The aggregates whose value lists their rows.
pub const LISTING: [&str; 2] = ["array_agg", "string_agg"];
/// How the names begin of those whose state is a few numbers, and can be read without using it up.
const TOTALLING: [&str; 9] =
    ["avg", "bit_", "bool_", "corr", "covar", "regr_", "stddev", "sum", "var"];
/// Those that DataFusion takes to move one way only.
const MONOTONIC: [&str; 3] = ["count", "max", "min"];
/// States, and the arguments of calls, are packed into arrays in groups of this many.
const PACKED_STATES: usize = 1024;

/// Runs after type coercion.
#[derive(Debug)]
pub struct ExactFrames;

impl FunctionRewrite for ExactFrames {
    fn name(&self) -> &str {
        "exact_frames"
    }

    fn rewrite(
        &self,
        mut expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        if let Expr::WindowFunction(call) = &mut expr
            && let WindowFunctionDefinition::AggregateUDF(function) = &mut call.fun
        {
            let moves = !call.params.window_frame.start_bound.is_unbounded();
            if call.params.distinct && moves && function.name() == "sum" {
                let hint = "use a frame that starts at UNBOUNDED PRECEDING, or a join";
                return refuse("`sum(DISTINCT ...)` over a moving frame", hint);
            }
            let is_exact = |term: &Expr| term.get_type(schema).is_ok_and(|ty| ty.is_decimal());
            let totals = TOTALLING.iter().any(|start| function.name().starts_with(start))
                && !call.params.distinct
                && !call.params.args.iter().any(is_exact);
            let is_listed = LISTING.iter().chain(&MONOTONIC).any(|it| *it == function.name());
            // Backwards, the frame of a `DISTINCT` would move.
            if totals || is_listed || call.params.distinct {
                *function = Arc::new(Forwards { function: Arc::clone(function), totals }.into());
                return Ok(Transformed::yes(expr));
            }
        }
        Ok(Transformed::no(expr))
    }
}

/// The same aggregate, except that it does not say how to run it backwards, or which way it moves.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Forwards {
    function: Arc<AggregateUDF>,
    /// Whether a frame that moves is kept as a [`Queue`].
    totals: bool,
}

impl AggregateUDFImpl for Forwards {
    fn name(&self) -> &str {
        self.function.name()
    }

    fn signature(&self) -> &Signature {
        self.function.signature()
    }

    fn coerce_types(&self, arguments: &[DataType]) -> Result<Vec<DataType>> {
        self.function.coerce_types(arguments)
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.function.return_type(arguments)
    }

    fn return_field(&self, arguments: &[FieldRef]) -> Result<FieldRef> {
        self.function.return_field(arguments)
    }

    fn default_value(&self, ty: &DataType) -> Result<ScalarValue> {
        self.function.default_value(ty)
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.function.accumulator(args)
    }

    fn groups_accumulator_supported(&self, args: AccumulatorArgs) -> bool {
        self.function.groups_accumulator_supported(args)
    }

    fn create_groups_accumulator(
        &self,
        args: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        self.function.create_groups_accumulator(args)
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if !self.totals {
            return self.function.create_sliding_accumulator(args);
        }
        let aggregate = AggregateExprBuilder::new(Arc::clone(&self.function), args.exprs.to_vec())
            .schema(Arc::new(args.schema.clone()))
            .alias(args.name)
            .build()?;
        let total_of_newer = aggregate.create_accumulator()?;
        Ok(Box::new(Queue {
            aggregate,
            older: Vec::new(),
            newer: Vec::new(),
            packed: 0,
            total_of_newer,
        }))
    }
}

/// A frame as two stacks, so that rows leave it without being subtracted.
#[derive(Debug)]
struct Queue {
    aggregate: AggregateFunctionExpr,
    /// For each older row, the state of it and the older rows after it. The oldest is last.
    older: Vec<Vec<ArrayRef>>,
    /// The arguments of the rows that have come since.
    newer: Vec<Vec<ArrayRef>>,
    /// How many of those are copies. The others keep alive all rows that they were cut from.
    packed: usize,
    total_of_newer: Box<dyn Accumulator>,
}

impl Queue {
    /// Makes the newer rows the older ones, of which there are none left.
    fn turn_over(&mut self) -> Result<()> {
        let mut total = self.aggregate.create_accumulator()?;
        let rows = self.newer.drain(..).rev().flat_map(|columns| {
            (0..columns[0].len()).rev().map(move |row| slice(&columns, row, 1))
        });
        let states = rows.map(|row| total.update_batch(&row).and_then(|()| total.state()));
        for states in &states.chunks(PACKED_STATES) {
            let states: Vec<Vec<ScalarValue>> = states.try_collect()?;
            let part = |at: usize| ScalarValue::iter_to_array(states.iter().map(|s| s[at].clone()));
            self.older.push((0..states[0].len()).map(part).try_collect()?);
        }
        (self.total_of_newer, self.packed) = (self.aggregate.create_accumulator()?, 0);
        Ok(())
    }

    fn whole(&mut self) -> Result<Box<dyn Accumulator>> {
        let mut whole = self.aggregate.create_accumulator()?;
        if let Some(states) = self.older.last() {
            whole.merge_batch(&slice(states, states[0].len() - 1, 1))?;
        }
        let newer = self.total_of_newer.state()?;
        whole.merge_batch(&newer.iter().map(ScalarValue::to_array).collect::<Result<Vec<_>>>()?)?;
        Ok(whole)
    }
}

impl Accumulator for Queue {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.newer.push(values.to_vec());
        if self.newer.len() == self.packed + PACKED_STATES {
            let loose = self.newer.split_off(self.packed);
            let column = |at: usize| concat(&loose.iter().map(|it| it[at].as_ref()).collect_vec());
            self.newer.push((0..values.len()).map(column).try_collect()?);
            self.packed += 1;
        }
        self.total_of_newer.update_batch(values)
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let mut leaving = values[0].len();
        while leaving > 0 {
            if self.older.is_empty() {
                self.turn_over()?;
            }
            let states = self.older.pop().expect("only rows of the frame leave it");
            let held = states[0].len();
            if held > leaving {
                self.older.push(slice(&states, 0, held - leaving));
            }
            leaving = leaving.saturating_sub(held);
        }
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.whole()?.evaluate()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.whole()?.state()
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        datafusion::common::internal_err!("frames are never merged")
    }

    fn size(&self) -> usize {
        size_of_val(self)
    }
}

fn slice(columns: &[ArrayRef], start: usize, rows: usize) -> Vec<ArrayRef> {
    columns.iter().map(|column| column.slice(start, rows)).collect()
}
