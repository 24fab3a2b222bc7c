//! Wherever DataFusion would give wrong rows without a word, a correction or a refusal.
//!
//! Each module says what it puts right. They act on a query's [`text`], as [`rules`] of its session,
//! or on its first [`plan`]. Each has a [`Patch`], and a test that DataFusion still needs it.

mod arguments;
mod call_orders;
mod calls;
mod cast_names;
mod casts;
mod coercion;
mod comparisons;
mod correlated;
mod decimals;
mod dependencies;
mod distinct_orders;
mod division;
mod doubles;
mod edges;
mod estimates;
mod exists;
mod extremes;
mod fields;
mod filters;
mod float_digits;
mod float_sums;
mod frames;
mod grouping;
mod integers;
mod joined_keys;
mod laterals;
mod lenient;
mod limits;
mod long_values;
mod lookups;
mod merges;
mod null_keys;
mod numbered_frames;
mod odd_values;
mod order;
mod overflow;
mod percentiles;
mod places;
mod products;
mod ranges;
mod repeats;
mod rule;
mod shorthands;
mod subqueries;
mod survey;
mod ties;
mod time_formats;
mod times;
mod trials;
mod try_casts;
mod twins;
mod unnest_names;
mod unordered;
mod unrounded;
mod with_names;
mod wrapped;

use std::sync::Arc;

use datafusion::error::Result;
use datafusion::execution::memory_pool::MemoryLimit;
use datafusion::execution::{FunctionRegistry, SessionState, SessionStateBuilder};
use datafusion::logical_expr::LogicalPlan;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::planner::ExprPlanner;
use datafusion::optimizer::analyzer::function_rewrite::ApplyFunctionRewrites;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercion;
use datafusion::optimizer::{AnalyzerRule, OptimizerRule};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::join_selection::JoinSelection;
use datafusion::prelude::SessionContext;
use datafusion::sql::sqlparser::ast;
use rebundle_model::Problem;

use self::arguments::SecondArguments;
use self::calls::OddCalls;
pub use self::cast_names::name_casts;
use self::casts::RefuseUnclearCasts;
use self::coercion::{MarkWrittenCasts, RefuseLossyCoercion};
use self::comparisons::spell_out;
use self::correlated::RefuseFalseJoins;
use self::decimals::{DecimalLiterals, keep_long_numbers};
use self::division::{WholeQuotients, widened_columns};
use self::doubles::ExactDoubles;
use self::edges::EdgeCases;
use self::fields::quote_field_names;
use self::float_digits::FloatDigits;
use self::frames::ExactFrames;
pub use self::frames::LISTING;
use self::grouping::NamedGroupingKeys;
use self::integers::AnyIntegers;
pub use self::joined_keys::{key_at, with_plain_keys};
pub use self::lenient::holds_all;
use self::limits::WatchLimits;
use self::long_values::BoundLongValues;
pub use self::long_values::Length;
use self::merges::EnsureWithoutMerges;
use self::order::OneOrder;
pub use self::order::{canonical, canonical_keys};
use self::overflow::{CheckedOperators, WideSums};
use self::percentiles::ExactPercentile;
pub use self::places::always_has_one_order;
use self::products::DecimalProducts;
use self::ranges::WideRanges;
pub use self::repeats::{PICKING, keep_places, settle, with_as_of_ties};
use self::rule::{Instead, StandIn};
use self::subqueries::{
    drop_unused_sorts, name_lists, refuse_lossy_recursion, refuse_second_draws,
};
use self::ties::{NAME_TIES, check_outer_columns};
use self::time_formats::TimeFormats;
use self::times::{RefuseZonelessTimes, WholeTimes};
use self::trials::TryAccumulators;
pub use self::trials::try_calls;
use self::try_casts::KeepTryCasts;
use self::unordered::UnorderedJoins;
use crate::errors::{problem, refuse};
use crate::patch::{Patch, Patches};
use crate::visit::visit_expressions_mut;

pub fn text(query: &mut ast::Statement, patches: &Patches) -> Result<(), Problem> {
    if patches.has(Patch::Shorthands) {
        shorthands::write_out(query)?;
    }
    if patches.has(Patch::FieldNames) {
        let _ = visit_expressions_mut(query, quote_field_names);
    }
    if patches.has(Patch::LongNumbers) {
        let _ = visit_expressions_mut(query, keep_long_numbers);
    }
    if patches.has(Patch::Lookups) {
        let _ = visit_expressions_mut(query, lookups::name_value);
    }
    if patches.has(Patch::UnnestNames) {
        unnest_names::defer_shadowing(query);
    }
    if patches.has(Patch::SpelledComparisons) {
        visit_expressions_mut(query, spell_out).break_value().map_or(Ok(()), Err)?;
    }
    if patches.has(Patch::TwinSubqueries) {
        twins::name_series(query);
    }
    if patches.has(Patch::Survey) {
        survey::survey(query)?;
    }
    if patches.has(Patch::JoinedKeys) {
        with_names::name_repeated(query);
    }
    Ok(())
}

pub fn rules(context: &SessionContext, patches: &Patches) -> Result<SessionState> {
    for rule in after_coercion(patches, context.runtime_env().memory_pool.memory_limit()) {
        context.add_analyzer_rule(rule);
    }
    if patches.has(Patch::Percentiles) {
        context.register_udaf(ExactPercentile::default().into());
    }
    let state = context.state();
    let mut rules = state.optimizers().to_vec();
    let place = |rules: &[Arc<dyn OptimizerRule + Send + Sync>], name| {
        rules.iter().position(|rule| rule.name() == name).expect("it is an allowed rule")
    };
    let stand_ins: [(_, (&[&str], Instead)); _] = [
        (Patch::SafeFilters, (&["push_down_filter"], filters::push_safe_filters)),
        (Patch::NullKeys, (&["extract_equijoin_predicate"], null_keys::extract_safe_keys)),
        (Patch::NoDependencies, (&dependencies::READERS, dependencies::without_them)),
    ];
    for (names, instead) in patches.keep(stand_ins) {
        for name in names {
            let at = place(&rules, *name);
            rules[at] = Arc::new(StandIn { stock: Arc::clone(&rules[at]), instead });
        }
    }
    if patches.has(Patch::SameNames) {
        rules.insert(place(&rules, "decorrelate_predicate_subquery"), Arc::new(NAME_TIES));
        let lateral = place(&rules, laterals::JOIN_LATERALS.name);
        rules[lateral] = Arc::new(laterals::JOIN_LATERALS);
    }
    rules.insert(
        place(&rules, "decorrelate_predicate_subquery") + 1,
        Arc::new(exists::KEEP_A_COLUMN),
    );
    if patches.has(Patch::JoinedKeys) {
        rules.insert(place(&rules, "push_down_filter") + 1, Arc::new(joined_keys::MERGE_SPELLINGS));
    }
    let mut physical = state.physical_optimizers().to_vec();
    if patches.has(Patch::UnorderedJoins) {
        let sides = physical.iter().position(|rule| rule.name() == JoinSelection::new().name());
        physical.insert(sides.expect("it is an allowed rule") + 1, Arc::new(UnorderedJoins));
    }
    if patches.has(Patch::NoMerges) {
        let sorts = physical.iter().position(|rule| rule.name() == EnsureWithoutMerges.name());
        physical[sorts.expect("it is an allowed rule")] = Arc::new(EnsureWithoutMerges);
    }
    physical.push(Arc::new(TryAccumulators));
    let mut state = SessionStateBuilder::from(state)
        .with_optimizer_rules(rules)
        .with_physical_optimizer_rules(physical);
    if patches.has(Patch::OneOrder) {
        state = state.with_query_planner(Arc::new(OneOrder));
    }
    if patches.has(Patch::AnyIntegers) {
        state.expr_planners().get_or_insert_default().insert(0, Arc::new(integers::AnyPlaces));
    }
    let analyzer = &mut state.analyzer().as_mut().expect("a session has one").rules;
    let coercion = analyzer.iter().position(|rule| rule.name() == TypeCoercion::new().name());
    let coercion = coercion.expect("it is an allowed rule");
    let before = patches.keep::<Rewrite>([
        (Patch::WholeTimes, Arc::new(RefuseZonelessTimes) as _),
        (Patch::LossyCoercion, Arc::new(MarkWrittenCasts) as _),
    ]);
    analyzer.insert(coercion, Arc::new(ApplyFunctionRewrites::new(before)));
    let mut state = state.build();
    if patches.has(Patch::NoDependencies) {
        state.register_relation_planner(Arc::new(dependencies::PlainRelations))?;
    }
    for planner in patches.keep::<Arc<dyn ExprPlanner>>([
        (Patch::AnyIntegers, Arc::new(AnyIntegers) as _),
        (Patch::WholeQuotients, Arc::new(WholeQuotients) as _),
        (Patch::WholeTimes, Arc::new(WholeTimes) as _),
    ]) {
        state.register_expr_planner(planner)?;
    }
    for before_coercion in patches.keep::<Rewrite>([
        (Patch::WholeTimes, Arc::new(WholeTimes) as _),
        (Patch::ExactDoubles, Arc::new(ExactDoubles) as _),
        (Patch::OddCalls, Arc::new(OddCalls) as _),
        (Patch::DecimalLiterals, Arc::new(DecimalLiterals) as _),
    ]) {
        state.register_function_rewrite(before_coercion)?;
    }
    state.config_mut().options_mut().sql_parser.enable_subquery_sort_elimination =
        !patches.has(Patch::SubquerySorts);
    // A rewrite puts a call that is declared nullable in the place of `x + 1`, which was not. A union
    // keeps the schema that it had, and the aggregate above it would refuse the difference.
    state.config_mut().options_mut().execution.skip_physical_aggregate_schema_check =
        patches.has(Patch::Nullability);
    Ok(state)
}

type Analyzer = Arc<dyn AnalyzerRule + Send + Sync>;
type Rewrite = Arc<dyn FunctionRewrite + Send + Sync>;

fn after_coercion(patches: &Patches, memory: MemoryLimit) -> Vec<Analyzer> {
    let rewrites = |all: Vec<(Patch, Rewrite)>| {
        vec![Arc::new(ApplyFunctionRewrites::new(patches.keep(all))) as Analyzer]
    };
    let rule = |patch, rule: Analyzer| patches.keep([(patch, rule)]);
    [
        rewrites(vec![(Patch::LossyCoercion, Arc::new(RefuseLossyCoercion))]),
        rule(Patch::FalseJoins, Arc::new(RefuseFalseJoins)),
        rule(Patch::GroupingKeys, Arc::new(NamedGroupingKeys)),
        rewrites(vec![
            (Patch::UnclearCasts, Arc::new(RefuseUnclearCasts)),
            (Patch::CheckedOperators, Arc::new(CheckedOperators)),
            (Patch::DecimalLiterals, Arc::new(DecimalLiterals)),
            (Patch::FloatDigits, Arc::new(FloatDigits)),
            (Patch::TimeFormats, Arc::new(TimeFormats)),
            (Patch::DecimalProducts, Arc::new(DecimalProducts)),
            (Patch::WatchLimits, Arc::new(WatchLimits)),
            (Patch::SecondArguments, Arc::new(SecondArguments)),
            (Patch::EdgeCases, Arc::new(EdgeCases)),
            (Patch::LongValues, Arc::new(BoundLongValues::new(memory))),
            (Patch::TryCasts, Arc::new(KeepTryCasts)),
        ]),
        rule(Patch::WideSums, Arc::new(WideSums)),
        rule(Patch::WideRanges, Arc::new(WideRanges)),
        // These tell exact sums from others by the types that they were just given.
        rewrites(vec![
            (Patch::OneOrder, Arc::new(OneOrder)),
            (Patch::ExactFrames, Arc::new(ExactFrames)),
        ]),
        rule(Patch::OneOrder, Arc::new(OneOrder)),
    ]
    .concat()
}

/// Takes a plan that has not been analysed.
pub fn plan(plan: LogicalPlan, patches: &Patches) -> Result<LogicalPlan, Problem> {
    if patches.has(Patch::OuterColumns) {
        check_outer_columns(&plan).map_err(problem)?;
    }
    if patches.has(Patch::LossyCoercion) {
        coercion::check_unions(&plan).map_err(problem)?;
    }
    if patches.has(Patch::SecondDraws) {
        refuse_second_draws(&plan)?;
    }
    if patches.has(Patch::LossyRecursion) {
        refuse_lossy_recursion(&plan).map_err(problem)?;
    }
    if patches.has(Patch::WholeQuotients) {
        widened_columns(&plan, &[]).map_err(problem)?;
    }
    let rewrites = patches.keep::<fn(LogicalPlan) -> Result<LogicalPlan>>([
        (Patch::SubquerySorts, distinct_orders::hand_on as _),
        (Patch::Repeats, repeats::settle_repeats as _),
        (Patch::SubquerySorts, drop_unused_sorts as _),
        (Patch::Lookups, lookups::restate as _),
        (Patch::ListNames, name_lists as _),
    ]);
    rewrites.into_iter().try_fold(plan, |plan, rewrite| rewrite(plan)).map_err(problem)
}
