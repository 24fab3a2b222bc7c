//! Makes plain groups of grouping sets, so that their input can be sorted by group.
//!
//! Each row is given once for every set, with that set's keys and its ID as further columns.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{
    AggregateExec, AggregateMode, PhysicalGroupBy, evaluate_group_by,
};
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use futures::{StreamExt, TryStreamExt, future, stream};

use super::bounded::{Node, Operator, Rows};

/// `sets` over `input`, which has one partition. It lacks the totals of no rows: see [`with_totals`].
pub fn as_plain_groups(
    sets: &AggregateExec,
    input: Arc<dyn ExecutionPlan>,
) -> Result<AggregateExec> {
    let (rows, sets_keys) = (input.schema(), sets.group_expr().clone());
    let keys = sets_keys.group_schema(&rows)?;
    let fields: Vec<_> = rows.fields().iter().chain(keys.fields()).cloned().collect();
    let schema = Arc::new(Schema::new(fields));
    let columns = keys.fields().iter().zip(rows.fields().len()..).map(|(key, at)| {
        (Arc::new(Column::new(key.name(), at)) as Arc<dyn PhysicalExpr>, key.name().clone())
    });
    let like = empty(Arc::clone(&schema));
    let copies = Node::over(vec![input], Copies { keys: sets_keys, schema }, &like);
    regrouped(sets, PhysicalGroupBy::new_single(columns.collect()), copies)
}

/// The rows of `groups`. If it has none, `sets` may yet have a total.
pub fn with_totals(
    sets: &AggregateExec,
    groups: Arc<dyn ExecutionPlan>,
) -> Result<Arc<dyn ExecutionPlan>> {
    let totals = regrouped(sets, sets.group_expr().clone(), empty(sets.input().schema()))?;
    let like = empty(groups.schema());
    Ok(Node::over(vec![groups], OrElse(Arc::new(totals)), &like))
}

fn empty(schema: SchemaRef) -> Arc<dyn ExecutionPlan> {
    Arc::new(EmptyExec::new(schema))
}

fn regrouped(
    sets: &AggregateExec,
    keys: PhysicalGroupBy,
    input: Arc<dyn ExecutionPlan>,
) -> Result<AggregateExec> {
    let (functions, filters) = (sets.aggr_expr().to_vec(), sets.filter_expr().to_vec());
    AggregateExec::try_new(
        AggregateMode::Single,
        keys,
        functions,
        filters,
        input,
        sets.input_schema(),
    )
}

#[derive(Debug)]
struct Copies {
    keys: PhysicalGroupBy,
    schema: SchemaRef,
}

impl Operator for Copies {
    fn run(self: Arc<Self>, input: SendableRecordBatchStream, _: Arc<TaskContext>) -> Rows {
        let copies = move |batch: Result<RecordBatch>| -> Result<_> {
            let (batch, schema) = (batch?, Arc::clone(&self.schema));
            let sets = evaluate_group_by(&self.keys, &batch)?;
            Ok(stream::iter(sets).map(move |keys| {
                Ok(RecordBatch::try_new(Arc::clone(&schema), [batch.columns(), &keys].concat())?)
            }))
        };
        input.map(copies).try_flatten().boxed()
    }
}

/// Gives its input or, if that has no rows, this plan's.
#[derive(Debug)]
struct OrElse(Arc<dyn ExecutionPlan>);

impl Operator for OrElse {
    fn run(self: Arc<Self>, input: SendableRecordBatchStream, context: Arc<TaskContext>) -> Rows {
        let schema = input.schema();
        let mut input = input.try_filter(|batch| future::ready(batch.num_rows() > 0));
        let rows = async move {
            if let Some(first) = input.try_next().await? {
                return Result::<Rows>::Ok(stream::iter([Ok(first)]).chain(input).boxed());
            }
            let other = reset_plan_states(Arc::clone(&self.0))?.execute(0, context)?;
            let renamed = move |batch: Result<RecordBatch>| {
                Ok(RecordBatch::try_new(Arc::clone(&schema), batch?.columns().to_vec())?)
            };
            Ok(other.map(renamed).boxed())
        };
        stream::once(rows).try_flatten().boxed()
    }
}
