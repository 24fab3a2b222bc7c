//! Any other node of a plan: DataFusion's operator, over its inputs' rows in memory.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::catalog::streaming::StreamingTable;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::datasource::provider_as_source;
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, SessionState, TaskContext};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Projection};
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use futures::{StreamExt, stream};
use tokio::sync::OnceCell;

use super::held::Held;
use super::wanted::numbered;
use super::{Node, Step};
use crate::batches::{BATCH_BYTES, assemble, small_slices, unpin};
use crate::sql::operators::{WideRows, context, physical};

pub struct Stock {
    /// Each gives all columns of an input of `plan`, in their planned types.
    inputs: Vec<Node>,
    plan: LogicalPlan,
    session: SessionState,
    template: OnceCell<Arc<dyn ExecutionPlan>>,
}

/// The inputs' rows, as an extension of the task's configuration.
struct Inputs(Vec<RecordBatch>);

#[derive(Debug)]
struct Given {
    at: usize,
    schema: SchemaRef,
}

impl Stock {
    pub fn new(plan: &LogicalPlan, inputs: Vec<Node>, session: &SessionState) -> Result<Self> {
        let mut places = zip(0.., &inputs);
        let given = |input: LogicalPlan| {
            let (at, _) = places.next().expect("each input has a node");
            // The scan's schema is by position, and the plan goes on using the input's names.
            let schema = numbered(input.schema().fields());
            let given = Arc::new(Given { at, schema: Arc::clone(&schema) });
            let table = provider_as_source(Arc::new(StreamingTable::try_new(schema, vec![given])?));
            let scan = LogicalPlanBuilder::scan(format!("input {at}"), table, None)?;
            let named = zip(scan.schema().columns(), input.schema().iter());
            let named = named.map(|(column, (table, field))| {
                Expr::Column(column).alias_qualified(table.cloned(), field.name())
            });
            let named: Vec<_> = named.collect();
            let scan = Arc::new(scan.build()?);
            let projection = Projection::try_new(named, scan)?;
            Ok(Transformed::yes(LogicalPlan::Projection(projection)))
        };
        let plan = plan.clone().map_children(given)?.data.recompute_schema()?;
        Ok(Self { inputs, plan, session: session.clone(), template: OnceCell::new() })
    }

    pub async fn run(&self, schema: &SchemaRef, step: &Step) -> Result<Held> {
        let mut inputs = Vec::new();
        for input in &self.inputs {
            inputs.push(input.run(step).await?);
        }
        let template =
            self.template.get_or_try_init(|| physical(&self.plan, &self.session)).await?;
        let batches = Inputs(inputs.iter().map(|it| it.batch.clone()).collect());
        let config = self.session.config().clone().with_extension(Arc::new(batches));
        let context = context(
            Arc::clone(self.session.runtime_env()),
            config.with_extension(Arc::<WideRows>::default()),
        );
        let rows = execute_stream(reset_plan_states(Arc::clone(template))?, context)?;
        // Each batch of a sorted aggregate's may keep megabytes alive, which nothing would count.
        let rows = rows.map(|batch| Ok(unpin(batch?)?));
        Held::collect(schema, rows, &step.memory).await
    }
}

impl PartitionStream for Given {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, context: Arc<TaskContext>) -> SendableRecordBatchStream {
        let config = context.session_config();
        let inputs = config.get_extension::<Inputs>().expect("only its node executes it");
        let schema = Arc::clone(&self.schema);
        let slices = small_slices(inputs.0[self.at].clone(), config.batch_size(), BATCH_BYTES);
        let rows = stream::iter(slices).map(move |slice| {
            Ok(unpin(assemble(&schema, slice.columns().to_vec(), slice.num_rows())?)?)
        });
        let rows = WideRows::watch(rows.boxed(), &context);
        Box::pin(RecordBatchStreamAdapter::new(Arc::clone(&self.schema), rows))
    }
}
