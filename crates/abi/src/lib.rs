//! SQL functions for ABI decoding and 256-bit numbers. `docs/reference/decoding.md` is their reference.
//!
//! Data that does not fit a signature gives null, and work and memory stay proportional to the
//! input. A result's type depends on the signature alone.

mod abi_file;
mod arithmetic;
mod bytes;
mod columns;
mod constants;
mod decode;
mod decoder;
pub mod dense;
mod either_base;
mod equality;
mod fit;
mod formula;
mod helpers;
mod hex;
mod integer;
mod leaves;
mod listing;
mod mixed;
mod near_ties;
mod numbers;
mod planner;
mod provenance;
mod ratio;
mod reading;
mod rewrite;
mod rows;
mod signature;
mod slices;
mod solidity;
mod spelling;
mod types;
mod typing;
mod words;

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::error::{DataFusionError, Result};
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::LogicalPlan;
use datafusion::prelude::SessionContext;
use datafusion::sql::parser::Statement;
use rebundle_model::Problem;

pub use constants::{keep_wide_numbers, tokenize, tokenize_in};
pub use leaves::Leaves;
pub use listing::{Listed, Outputs, list};
pub use planner::PICKING;
pub use rewrite::can_overflow;
pub use spelling::{CANONICAL_HEX, canonical as canonical_hex};
pub use typing::{Digits, Exact, ORDER_GUARD, OutputKinds, TableColumns, Words};

/// Adds every function to `context`. `abis` maps a name to the text of an ABI JSON file.
///
/// A misused function fails at planning, with a [`Problem`] inside [`DataFusionError::External`].
pub fn register(context: &SessionContext, abis: &BTreeMap<String, String>) -> Result<(), Problem> {
    let abis = Arc::new(signature::Abis::parse(abis)?);
    decode::functions(&abis)
        .chain(helpers::functions(&abis))
        .chain(numbers::functions())
        .chain(arithmetic::functions())
        .chain([slices::Slice::Address.function()])
        .for_each(|function| context.register_udf(function));
    context.add_analyzer_rule(Arc::new(rewrite::NarrowDecoding));
    context.add_optimizer_rule(Arc::new(rewrite::NarrowDecoding));
    let guard = Arc::new(mixed::RefuseMixedComparisons);
    context.add_analyzer_rule(guard.clone());
    let state = context.state_ref();
    let mut state = state.write();
    state.register_function_rewrite(guard).expect("sessions take rewrites");
    state.register_expr_planner(Arc::new(planner::WordPlanner)).expect("sessions take planners");
    Ok(())
}

/// Plans `statement` in a session that has the functions, has it simplified, and gives its words
/// their types. The plan is not analysed yet.
pub async fn plan(
    session: &SessionState,
    mut statement: Statement,
    tables: TableColumns<'_>,
    simplify: fn(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<(LogicalPlan, OutputKinds)> {
    planner::mark(&mut statement);
    let plan = simplify(session.statement_to_plan(statement).await?)?;
    mixed::refuse_mixed_unions(&plan)?;
    typing::resolve(plan, tables, session.config().get_extension::<Exact>().map(|it| *it))
}

fn refuse(problem: Problem) -> DataFusionError {
    DataFusionError::External(Box::new(problem))
}

fn refusal<T>(cause: impl Into<String>, hint: impl Into<String>) -> Result<T> {
    Err(refuse(Problem::invalid(cause).hint(hint)))
}
