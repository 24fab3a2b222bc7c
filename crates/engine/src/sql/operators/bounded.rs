//! Puts operators of ours in a plan: where DataFusion's would hold any amount of memory without
//! counting it or fail to spill, and where ours are much quicker on input that fits.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, SpillMetrics};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::StreamingTableExec;
use datafusion::physical_plan::unnest::UnnestExec;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, SpillManager,
};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;

use super::few_rows::FewRows;
use super::sort::Sort;
use super::unnest::ShortLists;
use super::unspilled::ListingAggregate;
use super::wide_rows::{Watch, WatchedAbove};
use super::window::Windows;
use crate::batches::{BATCH_BYTES, small_slices};

pub type Rows = BoxStream<'static, Result<RecordBatch>>;

/// An operator with one input.
pub trait Operator: fmt::Debug + Send + Sync {
    fn run(
        self: Arc<Self>,
        input: SendableRecordBatchStream,
        context: Arc<TaskContext>,
    ) -> BoxStream<'static, Result<RecordBatch>>;
}

/// An operator with any number of inputs.
pub trait ManyInputs: fmt::Debug + Send + Sync {
    fn start(
        self: Arc<Self>,
        inputs: Vec<SendableRecordBatchStream>,
        context: Arc<TaskContext>,
    ) -> Rows;
}

impl<T: Operator> ManyInputs for T {
    fn start(
        self: Arc<Self>,
        mut inputs: Vec<SendableRecordBatchStream>,
        context: Arc<TaskContext>,
    ) -> Rows {
        self.run(inputs.remove(0), context)
    }
}

/// Must come last, after the rules that put sorts in place.
#[derive(Debug)]
pub struct BoundMemory;

impl PhysicalOptimizerRule for BoundMemory {
    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _config: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        plan.transform_up(|node| {
            if let Some(windows) = Windows::new(&node)? {
                return Ok(Transformed::yes(Node::instead_of(&node, windows)));
            }
            if let Some(sort) = node.downcast_ref::<SortExec>()
                && let Some(ours) = Sort::new(sort)
            {
                return Ok(Transformed::yes(Node::instead_of(&node, ours)));
            }
            let node = match FewRows::before(&node)? {
                Some(cut) => Node::before(node, &cut)?.data,
                None => node,
            };
            if let Some(lists) = ListingAggregate::new(&node) {
                return Ok(Transformed::yes(Node::instead_of(&node, lists)));
            }
            match node.downcast_ref::<UnnestExec>().and_then(ShortLists::before) {
                // Such a row is only as wide as its list's items, since nothing gathers the lists.
                Some(cut) if is_projected_scan(node.children()[0]) => {
                    let node = node.map_children(|input| {
                        let (properties, operator) =
                            (Arc::clone(input.properties()), Arc::new(cut.clone()));
                        let cut = Node {
                            inputs: vec![input],
                            operator,
                            properties,
                            is_watched_above: true,
                        };
                        Ok(Transformed::yes(Arc::new(cut) as _))
                    })?;
                    Ok(node.update_data(|it| Node::over(vec![Arc::clone(&it)], Watch, &it)))
                }
                Some(cut) => Node::before(node, &cut),
                None => Ok(Transformed::yes(node)),
            }
        })
        .data()
    }

    fn name(&self) -> &str {
        "bound_memory"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn is_projected_scan(node: &Arc<dyn ExecutionPlan>) -> bool {
    let passes_on = node.is::<ProjectionExec>() || node.is::<CooperativeExec>();
    node.is::<StreamingTableExec>() || passes_on && is_projected_scan(node.children()[0])
}

/// The same rows, in batches of at most `most` rows and [`BATCH_BYTES`].
pub fn in_small_batches(input: SendableRecordBatchStream, most: usize) -> Rows {
    let cut = move |batch| stream::iter(small_slices(batch, most, BATCH_BYTES)).map(Ok);
    input.map_ok(cut).try_flatten().boxed()
}

/// A fresh copy of `plan`, which reads `inputs` in place of its own and can run once.
pub fn with_inputs(
    plan: &Arc<dyn ExecutionPlan>,
    inputs: Vec<Rows>,
) -> Result<Arc<dyn ExecutionPlan>> {
    let mut inputs = inputs.into_iter();
    let plan = Arc::clone(plan).map_children(|input| {
        Ok(Transformed::yes(Node::over(Vec::new(), Replay(Mutex::new(inputs.next())), &input)))
    })?;
    reset_plan_states(plan.data)
}

/// Makes files in the slot's scratch folder, which are removed when dropped.
pub fn scratch(context: &TaskContext, schema: SchemaRef) -> SpillManager {
    let metrics = SpillMetrics::new(&ExecutionPlanMetricsSet::new(), 0);
    SpillManager::new(context.runtime_env(), metrics, schema)
}

/// Gives its own rows, once.
struct Replay(Mutex<Option<BoxStream<'static, Result<RecordBatch>>>>);

impl ManyInputs for Replay {
    fn start(
        self: Arc<Self>,
        _inputs: Vec<SendableRecordBatchStream>,
        _context: Arc<TaskContext>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        self.0.lock().take().expect("an operator with one partition opens its input once")
    }
}

impl fmt::Debug for Replay {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Replay")
    }
}

#[derive(Clone, Debug)]
pub struct Node {
    inputs: Vec<Arc<dyn ExecutionPlan>>,
    operator: Arc<dyn ManyInputs>,
    properties: Arc<PlanProperties>,
    /// Its inputs get a [`WatchedAbove`].
    is_watched_above: bool,
}

impl Node {
    /// Has `cut` recut the input of `node`.
    fn before(
        node: Arc<dyn ExecutionPlan>,
        cut: &(impl Operator + Clone + 'static),
    ) -> Result<Transformed<Arc<dyn ExecutionPlan>>> {
        node.map_children(|input| {
            Ok(Transformed::yes(Self::over(vec![Arc::clone(&input)], cut.clone(), &input)))
        })
    }

    pub fn instead_of(
        node: &Arc<dyn ExecutionPlan>,
        operator: impl ManyInputs + 'static,
    ) -> Arc<dyn ExecutionPlan> {
        Self::over(node.children().into_iter().cloned().collect(), operator, node)
    }

    /// A node whose output has the schema and order of `like`'s.
    pub fn over(
        inputs: Vec<Arc<dyn ExecutionPlan>>,
        operator: impl ManyInputs + 'static,
        like: &Arc<dyn ExecutionPlan>,
    ) -> Arc<dyn ExecutionPlan> {
        let properties = Arc::clone(like.properties());
        Arc::new(Self { inputs, operator: Arc::new(operator), properties, is_watched_above: false })
    }
}

impl ExecutionPlan for Node {
    fn name(&self) -> &str {
        "Bounded"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        self.inputs.iter().collect()
    }

    fn apply_expressions(
        &self,
        _visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        // Only optimiser rules look, and none runs after this node is made.
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        inputs: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(Self { inputs, ..Arc::unwrap_or_clone(self) }))
    }

    fn execute(&self, part: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let below = match self.is_watched_above {
            true => {
                let config =
                    context.session_config().clone().with_extension(Arc::new(WatchedAbove));
                Arc::new(
                    TaskContext::default()
                        .with_session_config(config)
                        .with_runtime(context.runtime_env()),
                )
            }
            false => Arc::clone(&context),
        };
        let inputs = self.inputs.iter().map(|input| input.execute(part, Arc::clone(&below)));
        let output = Arc::clone(&self.operator).start(inputs.collect::<Result<_>>()?, context);
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), output)))
    }
}

impl DisplayAs for Node {
    fn fmt_as(&self, _format: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?}", self.operator)
    }
}
