//! DataFusion's optimiser rules that may run. They keep its order.

use datafusion::execution::SessionStateBuilder;
use datafusion::optimizer::{Analyzer, Optimizer};
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;

use super::functions::is_in;

const ANALYZER: &str = "resolve_grouping_function type_coercion";
/// Left out are those that move field accesses below filters, where they run on every row, and
/// `unions_to_filter`, which DataFusion itself keeps off.
const LOGICAL: &str = "\
    common_sub_expression_eliminate decorrelate_lateral_join decorrelate_predicate_subquery
    eliminate_aggregate_distinct eliminate_cross_join eliminate_duplicated_expr eliminate_filter
    eliminate_group_by_constant eliminate_join eliminate_limit eliminate_outer_join
    extract_equijoin_predicate filter_null_join_keys optimize_projections optimize_unions
    propagate_empty_relation push_down_filter push_down_limit replace_distinct_aggregate
    rewrite_set_comparison scalar_subquery_to_join simplify_expressions
    single_distinct_aggregation_to_group_by";
/// Left out are those that carry a limit past an aggregate, a window or a repartition. They only save
/// time, and `LimitAggregation` drops groups that a window or another sort key still needs. So is
/// `ProjectionPushdown`, which computes a `SELECT` list on rows that a filter or a join would drop,
/// and the first `FilterPushdown`, which moves the conditions that the logical plan holds above a join.
const PHYSICAL: &str = "\
    CombinePartialFinalAggregate EliminateConstantJoin EnsureCooperative EnsureRequirements
    FilterPushdown(Post) HashJoinBuffering LimitPushdown LimitedDistinctAggregation
    OptimizeAggregateOrder OutputRequirements PushdownSort SanityCheckPlan
    aggregate_statistics join_selection";

pub fn with_listed(state: SessionStateBuilder) -> SessionStateBuilder {
    let mut analyzer = Analyzer::new().rules;
    analyzer.retain(|rule| is_in(ANALYZER, rule.name()));
    let mut logical = Optimizer::new().rules;
    logical.retain(|rule| is_in(LOGICAL, rule.name()));
    let mut physical = PhysicalOptimizer::new().rules;
    physical.retain(|rule| is_in(PHYSICAL, rule.name()));
    state
        .with_analyzer_rules(analyzer)
        .with_optimizer_rules(logical)
        .with_physical_optimizer_rules(physical)
}
