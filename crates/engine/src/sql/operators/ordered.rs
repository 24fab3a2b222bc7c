//! Aggregates with an `ORDER BY`, and so `DISTINCT ON`: one sort of the input in place of one for
//! each group. When memory has run out, any aggregate is done that way too, and so always is
//! an aggregate that keeps an object for each group, since DataFusion copies them all in order to spill.
//!
//! DataFusion keeps each group's rows and keys as separate values, at microseconds a group. Input
//! that is sorted by group is aggregated as it comes and never spilled, so its order holds.

use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{LexOrdering, PhysicalExpr, PhysicalSortExpr};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::sanity_checker::check_input_requirements;
use datafusion::physical_plan::aggregates::order::GroupClusteringMode;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use itertools::Itertools;
use rebundle_sql::LISTING;

use super::sets::{as_plain_groups, with_totals};

/// Must follow the rules that put sorts in place, which would take this one's away.
#[derive(Debug)]
pub struct SortFirst {
    /// Whether a call gets only a few blocks, which are cheap to sort.
    pub by_block: bool,
    /// Whether memory has run out. Then all of them sort, since a sort spills with less of it.
    pub frugal: bool,
    /// Whether no aggregate may spill, even one of grouping sets.
    pub is_steady: bool,
}

impl SortFirst {
    fn rewrite(&self, last: &AggregateExec) -> Result<Option<Arc<dyn ExecutionPlan>>> {
        let Some(aggregate) = first_stage(last) else { return Ok(None) };
        let keys = aggregate.group_expr();
        let is_plain = !keys.is_empty()
            && last.limit_options().is_none()
            // The rest of the plan may count on it.
            && last.cache().output_ordering().is_none();
        // Not so `random()`. Doubles have been made canonical, unless they are nested.
        let sorts_as_it_groups = |key: &Arc<dyn PhysicalExpr>| {
            let ty = key.data_type(&aggregate.input().schema());
            !is_volatile(key) && ty.is_ok_and(|ty| !ty.is_nested() || is_plain_inside(&ty))
        };
        if !(is_plain && keys.input_exprs().iter().all(sorts_as_it_groups)) {
            return Ok(None);
        }
        let has_sets = keys.has_grouping_set();
        if !has_sets && let Some(rewritten) = self.with_one_order(aggregate)? {
            return Ok(Some(rewritten));
        }
        let is_compact = aggregate.aggr_expr().iter().all(|it| it.groups_accumulator_supported());
        if is_compact && !self.is_steady && (has_sets || !self.frugal) {
            return Ok(None);
        }
        // Its functions may count on their input's order.
        let order = aggregate.input().output_ordering().map_or(&[][..], |order| order);
        let functions = aggregate.aggr_expr().to_vec();
        if !has_sets {
            return over_sort(aggregate, order, functions);
        }
        let plain = as_plain_groups(aggregate, unsorted_input(aggregate))?;
        over_sort(&plain, order, functions)?.map(|it| with_totals(aggregate, it)).transpose()
    }

    /// Where all functions ask for the same order, the sort gives it to them.
    fn with_one_order(&self, aggregate: &AggregateExec) -> Result<Option<Arc<dyn ExecutionPlan>>> {
        let functions = aggregate.aggr_expr();
        let ordered = || functions.iter().filter(|function| !function.order_bys().is_empty());
        let Ok(order) = ordered().map(|function| function.order_bys()).all_equal_value() else {
            return Ok(None);
        };
        let keeps_rows =
            |function: &Arc<AggregateFunctionExpr>| LISTING.contains(&function.fun().name());
        let follows_input = |function: &Arc<AggregateFunctionExpr>| {
            (keeps_rows(function) || function.fun().name() == "first_value")
                && !(function.is_distinct() || function.is_reversed())
        };
        // Sorting a whole bundle would be a poor way to find the first rows of a few groups.
        let pays = self.by_block || self.frugal || ordered().any(keeps_rows);
        if !(pays && ordered().all(follows_input)) {
            return Ok(None);
        }
        let unordered = |function: &Arc<AggregateFunctionExpr>| {
            if function.order_bys().is_empty() {
                return Ok(Arc::clone(function));
            }
            AggregateExprBuilder::new(Arc::new(function.fun().clone()), function.expressions())
                .schema(aggregate.input().schema())
                .alias(function.name())
                .with_ignore_nulls(function.ignore_nulls())
                .build()
                .map(Arc::new)
        };
        over_sort(aggregate, order, functions.iter().map(unordered).try_collect()?)
    }
}

fn is_plain_inside(ty: &DataType) -> bool {
    match ty {
        DataType::List(item) => is_plain_inside(item.data_type()),
        DataType::Struct(fields) => fields.iter().all(|field| is_plain_inside(field.data_type())),
        other => !(other.is_nested() || other.is_floating()),
    }
}

/// The one that reads the rows. Over a `UNION ALL`, that runs for each arm, and `last` merges them.
/// Grouping sets always have two stages.
fn first_stage(last: &AggregateExec) -> Option<&AggregateExec> {
    match last.mode() {
        AggregateMode::Single => Some(last),
        AggregateMode::Final => {
            let merge = last.input().downcast_ref::<CoalescePartitionsExec>();
            let first = merge.map_or(last.input(), CoalescePartitionsExec::input);
            first.downcast_ref().filter(|it: &&AggregateExec| *it.mode() == AggregateMode::Partial)
        }
        _ => None,
    }
}

/// In one partition.
fn unsorted_input(aggregate: &AggregateExec) -> Arc<dyn ExecutionPlan> {
    let input = match aggregate.input().downcast_ref::<SortExec>() {
        Some(sort) if sort.fetch().is_none() => sort.input(),
        _ => aggregate.input(),
    };
    match input.output_partitioning().partition_count() {
        1 => Arc::clone(input),
        _ => Arc::new(CoalescePartitionsExec::new(Arc::clone(input))),
    }
}

/// `aggregate` with these `functions`, on input that is sorted by group and then by `order`.
fn over_sort(
    aggregate: &AggregateExec,
    order: &[PhysicalSortExpr],
    functions: Vec<Arc<AggregateFunctionExpr>>,
) -> Result<Option<Arc<dyn ExecutionPlan>>> {
    let keys = aggregate.group_expr();
    let by_group = keys.input_exprs().into_iter().map(PhysicalSortExpr::new_default);
    let order = LexOrdering::new(by_group.chain(order.iter().cloned()));
    let sorted = SortExec::new(order.expect("there are keys"), unsorted_input(aggregate));
    let rewritten = AggregateExec::try_new(
        AggregateMode::Single,
        keys.clone(),
        functions.clone(),
        aggregate.filter_expr().to_vec(),
        Arc::new(sorted),
        aggregate.input_schema(),
    )?;
    let never_spills = *rewritten.group_clustering_mode() == GroupClusteringMode::Full;
    // It may have turned a function round, which is right only if that keeps its own order.
    let is_served = functions.iter().zip(rewritten.aggr_expr()).all(|(old, new)| {
        old.order_bys() == new.order_bys() || old.order_sensitivity().is_beneficial()
    });
    // Over this sort it may ask for another order, as when one function's follows from the keys.
    let rewritten: Arc<dyn ExecutionPlan> = Arc::new(rewritten);
    Ok((never_spills && is_served && check_input_requirements(&rewritten).is_ok())
        .then_some(rewritten))
}

/// A function that has been reversed, as `first_value` into `last_value`, would give another name.
fn named_as(plan: Arc<dyn ExecutionPlan>, names: &SchemaRef) -> Result<Arc<dyn ExecutionPlan>> {
    let schema = plan.schema();
    if schema == *names {
        return Ok(plan);
    }
    let columns = names.fields().iter().enumerate().map(|(at, field)| {
        let column: Arc<dyn PhysicalExpr> = Arc::new(Column::new(schema.field(at).name(), at));
        (column, field.name().clone())
    });
    Ok(Arc::new(ProjectionExec::try_new(columns, plan)?))
}

impl PhysicalOptimizerRule for SortFirst {
    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _config: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        plan.transform_up(|node| {
            let aggregate = node.downcast_ref::<AggregateExec>();
            let sorted = aggregate.map(|it| self.rewrite(it)).transpose()?.flatten();
            let sorted = sorted.map(|it| named_as(it, &node.schema())).transpose()?;
            Ok(sorted.map_or(Transformed::no(node), Transformed::yes))
        })
        .data()
    }

    fn name(&self) -> &str {
        "sort_first"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
