//! SQL functions for ABI decoding and 256-bit numbers. `docs/abi.md` is their reference.
//!
//! Data that does not fit a signature gives null, and work and memory stay proportional to the
//! input. A result's type depends on the signature alone. Decoded bytes are views into the input.

mod bytes;
mod columns;
mod decode;
mod decoder;
mod fit;
mod helpers;
mod mixed;
mod numbers;
mod rewrite;
mod rows;
mod signature;
mod types;

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::error::DataFusionError;
use datafusion::execution::FunctionRegistry;
use datafusion::prelude::SessionContext;
use rebundle_model::Problem;

pub use mixed::refuse_mixed_unions;
pub use rewrite::topic0_test;

/// Adds every function to `context`. `abis` maps a name to the text of an ABI JSON file.
///
/// A misused function fails at planning, with a [`Problem`] inside [`DataFusionError::External`].
pub fn register(context: &SessionContext, abis: &BTreeMap<String, String>) -> Result<(), Problem> {
    let abis = Arc::new(signature::Abis::parse(abis)?);
    decode::functions(&abis)
        .chain(helpers::functions(&abis))
        .chain(numbers::functions())
        .for_each(|function| context.register_udf(function));
    context.add_analyzer_rule(Arc::new(rewrite::NarrowDecoding));
    context.add_optimizer_rule(Arc::new(rewrite::NarrowDecoding));
    let guard = Arc::new(mixed::RefuseMixedComparisons);
    context.add_analyzer_rule(guard.clone());
    context.state_ref().write().register_function_rewrite(guard).expect("sessions take rewrites");
    Ok(())
}

fn refuse(problem: Problem) -> DataFusionError {
    DataFusionError::External(Box::new(problem))
}
