//! Wherever DataFusion would give wrong rows without a word, a correction or a refusal.
//!
//! Each module says what it puts right. They act on a query's [`text`], as [`rules`] of its session,
//! or on its first [`plan`].

mod calls;
mod casts;
mod comparisons;
mod correlated;
mod decimals;
mod division;
mod filters;
mod frames;
mod grouping;
mod limits;
mod order;
mod overflow;
mod ranges;
mod subqueries;
mod survey;
mod times;
mod unordered;

use std::fmt::Display;
use std::sync::Arc;

use datafusion::error::{DataFusionError, Result};
use datafusion::execution::{FunctionRegistry, SessionState, SessionStateBuilder};
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::OptimizerRule;
use datafusion::optimizer::analyzer::function_rewrite::ApplyFunctionRewrites;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::join_selection::JoinSelection;
use datafusion::prelude::SessionContext;
use datafusion::sql::sqlparser::ast;
use rebundle_model::Problem;

use self::calls::OddCalls;
use self::casts::RefuseUnclearCasts;
use self::comparisons::spell_out;
use self::correlated::RefuseFalseJoins;
use self::decimals::{DecimalLiterals, keep_long_numbers};
use self::division::{WholeQuotients, widened_columns};
use self::filters::PushSafeFilters;
use self::frames::ExactFrames;
pub use self::frames::LISTING;
use self::grouping::NamedGroupingKeys;
use self::limits::WatchLimits;
use self::order::OneOrder;
use self::overflow::{CheckedOperators, WideSums};
use self::ranges::WideRanges;
use self::subqueries::{
    drop_unused_sorts, name_lists, refuse_lossy_recursion, refuse_second_draws,
};
pub use self::survey::{check_clauses, table_functions};
use self::times::WholeTimes;
use self::unordered::UnorderedJoins;
use super::errors::problem;

pub fn text(query: &mut ast::Statement) -> Result<(), Problem> {
    let _ = ast::visit_expressions_mut(query, keep_long_numbers);
    ast::visit_expressions_mut(query, spell_out).break_value().map_or(Ok(()), Err)
}

pub fn rules(context: &SessionContext) -> Result<SessionState> {
    context.add_analyzer_rule(Arc::new(RefuseFalseJoins));
    context.add_analyzer_rule(Arc::new(NamedGroupingKeys));
    let numbers = ApplyFunctionRewrites::new(vec![
        Arc::new(RefuseUnclearCasts),
        Arc::new(CheckedOperators),
        Arc::new(DecimalLiterals),
        Arc::new(WatchLimits),
    ]);
    context.add_analyzer_rule(Arc::new(numbers));
    context.add_analyzer_rule(Arc::new(WideSums));
    context.add_analyzer_rule(Arc::new(WideRanges));
    // These tell exact sums from others by the types that they were just given.
    let floats = ApplyFunctionRewrites::new(vec![Arc::new(OneOrder), Arc::new(ExactFrames)]);
    context.add_analyzer_rule(Arc::new(floats));
    context.add_analyzer_rule(Arc::new(OneOrder));

    let (state, filters) = (context.state(), Arc::new(PushSafeFilters::default()));
    let mut rules = state.optimizers().to_vec();
    for rule in rules.iter_mut().filter(|rule| rule.name() == filters.name()) {
        *rule = Arc::clone(&filters) as _;
    }
    let mut physical = state.physical_optimizers().to_vec();
    let sides = physical.iter().position(|rule| rule.name() == JoinSelection::new().name());
    physical.insert(sides.expect("it is a default rule") + 1, Arc::new(UnorderedJoins));
    let mut state = SessionStateBuilder::from(state)
        .with_optimizer_rules(rules)
        .with_physical_optimizer_rules(physical)
        .with_query_planner(Arc::new(OneOrder))
        .build();
    state.register_expr_planner(Arc::new(WholeQuotients))?;
    state.register_expr_planner(Arc::new(WholeTimes))?;
    state.register_function_rewrite(Arc::new(WholeTimes))?;
    state.register_function_rewrite(Arc::new(OddCalls))?;
    state.register_function_rewrite(Arc::new(DecimalLiterals))?;
    state.config_mut().options_mut().sql_parser.enable_subquery_sort_elimination = false;
    Ok(state)
}

/// Takes a plan that has not been analysed.
pub fn plan(plan: LogicalPlan) -> Result<LogicalPlan, Problem> {
    refuse_second_draws(&plan)?;
    refuse_lossy_recursion(&plan).map_err(problem)?;
    widened_columns(&plan, &[]).map_err(problem)?;
    drop_unused_sorts(plan).and_then(name_lists).map_err(problem)
}

fn refuse<T>(what: impl Display, hint: &str) -> Result<T> {
    let problem = Problem::invalid(format!("not supported: {what}")).hint(hint);
    Err(DataFusionError::External(Box::new(problem)))
}
