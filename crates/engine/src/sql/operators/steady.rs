//! Makes a plan's rows depend on which rows its tables have, and not on the order in which they reach
//! an operator. A spill changes that order, so two slots could otherwise pick among ties, or round a
//! total of doubles, in two ways.
//!
//! Each sort breaks its ties by all other columns, and each operator that minds the order of its input
//! reads it from such a sort.

use std::sync::Arc;

use arrow::compute::BatchCoalescer;
use datafusion::common::plan_err;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Sort, WindowFrameUnits};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::joins::AsOfJoinExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use futures::{StreamExt, TryStreamExt, stream};
use rebundle_sql::{always_has_one_order, any_node};

use super::bounded::{Node, Operator, Rows};

/// Their results are the same for any order of rows, and so are those of exact sums and averages.
const ORDERLESS: &str = "approx_distinct bit_and bit_or bit_xor bool_and bool_or count cume_dist \
    dense_rank grouping max median min percent_rank percentile_cont rank";

/// Whether this node's rows may depend on the order of its input's.
pub fn minds_order(node: &LogicalPlan) -> bool {
    let minds = |call: &Expr, name: &str| match name {
        "sum" | "avg" => {
            !call.get_type(node.inputs()[0].schema()).is_ok_and(|it| !it.is_floating())
        }
        _ => !ORDERLESS.split_whitespace().any(|it| it == name),
    };
    let call_minds = |expr: &Expr| {
        Ok(match expr {
            Expr::AggregateFunction(it) => minds(expr, it.func.name()),
            Expr::WindowFunction(it) => {
                let frame = &it.params.window_frame;
                let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
                minds(expr, it.fun.name()) || frame.units == WindowFrameUnits::Rows && !is_whole
            }
            _ => false,
        })
    };
    match node {
        LogicalPlan::Limit(_) | LogicalPlan::AsOfJoin(_) => true,
        LogicalPlan::Sort(sort) => sort.fetch.is_some(),
        _ => node.expressions().iter().any(|it| it.exists(call_minds).unwrap_or(true)),
    }
}

/// As an extension of a session's configuration, it has [`Operators`](super::Operators) apply it. Only
/// frugal calls are then steady, as others have aggregates that spill.
#[derive(Debug)]
pub struct Steady;

impl Steady {
    /// Gives a limit a sort to read from. In a physical plan, any operator may have taken a limit in.
    pub fn limit(mut node: LogicalPlan) -> Result<LogicalPlan> {
        let by_all = |input: &LogicalPlan| {
            Vec::from_iter(input.schema().iter().map(|it| Expr::from(it).sort(true, false)))
        };
        match &mut node {
            LogicalPlan::TableScan(scan) => scan.fetch = None,
            LogicalPlan::Sort(sort) => sort.expr.extend(by_all(&sort.input)),
            // Each use of a `WITH` has only its own columns left, so a sort by those would part them.
            LogicalPlan::Limit(it) if !always_has_one_order(&it.input) => {
                // Only the limit may end it, and then no sort would.
                if any_node(&it.input, |it| matches!(it, LogicalPlan::RecursiveQuery(_))) {
                    return plan_err!(
                        "a `LIMIT` over a recursion could keep other rows in each slot; end the \
                         recursion with `WHERE`, and give the limit an `ORDER BY`"
                    );
                }
                let (expr, input) = (by_all(&it.input), Arc::clone(&it.input));
                if !expr.is_empty() {
                    it.input = Arc::new(LogicalPlan::Sort(Sort { expr, input, fetch: None }));
                }
            }
            _ => {}
        }
        Ok(node)
    }
}

/// Must follow the rules that put sorts in place.
impl PhysicalOptimizerRule for Steady {
    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _config: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        plan.transform_up(|node| {
            if let Some(sort) = node.downcast_ref::<SortExec>() {
                return Ok(Transformed::yes(sorted(sort.input(), sort.expr(), sort.fetch())));
            }
            let calls = node.downcast_ref().map_or(&[][..], AggregateExec::aggr_expr);
            let is_window = node.is::<WindowAggExec>() || node.is::<BoundedWindowAggExec>();
            if calls.is_empty() && !is_window && !node.is::<AsOfJoinExec>() {
                return Ok(Transformed::no(node));
            }
            let rounds = calls.iter().any(|it| {
                it.field().data_type().is_floating() || it.fun().name().starts_with("approx")
            });
            node.map_children(|mut input| {
                if !follows_a_sort(&input) {
                    input = sorted(&input, input.output_ordering().map_or(&[], |it| it), None);
                }
                Ok(Transformed::yes(match rounds {
                    true => Node::over(vec![Arc::clone(&input)], EvenBatches, &input),
                    false => input,
                }))
            })
        })
        .data()
    }

    fn name(&self) -> &str {
        "steady"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// By these `keys`, and then by every column.
fn sorted(
    input: &Arc<dyn ExecutionPlan>,
    keys: &[PhysicalSortExpr],
    fetch: Option<usize>,
) -> Arc<dyn ExecutionPlan> {
    let (schema, input) = (input.schema(), Arc::clone(input));
    let columns = schema.fields().iter().enumerate();
    let columns = columns.map(|(at, it)| Arc::new(Column::new(it.name(), at)));
    let columns = columns.map(|it| PhysicalSortExpr::new_default(it).nulls_last());
    let Some(order) = LexOrdering::new(keys.iter().cloned().chain(columns)) else { return input };
    Arc::new(SortExec::new(order, input).with_preserve_partitioning(true).with_fetch(fetch))
}

/// A merge of several streams takes their ties in any order.
fn follows_a_sort(node: &Arc<dyn ExecutionPlan>) -> bool {
    let streams = |it: &Arc<dyn ExecutionPlan>| it.output_partitioning().partition_count();
    node.is::<SortExec>()
        || matches!(node.children()[..], [input] if node.maintains_input_order() == [true]
            && streams(input) == streams(node)
            && follows_a_sort(input))
}

/// Cuts batches at the same rows whatever came before. Doubles are added a batch at a time.
#[derive(Debug)]
struct EvenBatches;

impl Operator for EvenBatches {
    fn run(self: Arc<Self>, input: SendableRecordBatchStream, context: Arc<TaskContext>) -> Rows {
        let mut even = BatchCoalescer::new(input.schema(), context.session_config().batch_size());
        let cut = input.map(Some).chain(stream::iter([None])).map(move |batch| -> Result<_> {
            match batch {
                Some(batch) => even.push_batch(batch?)?,
                None => even.finish_buffered_batch()?,
            }
            let full = Vec::from_iter(std::iter::from_fn(|| even.next_completed_batch()));
            Ok(stream::iter(full).map(Ok))
        });
        cut.try_flatten().boxed()
    }
}
