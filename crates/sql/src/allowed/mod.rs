//! What of DataFusion is let in: [`syntax`], functions and optimiser rules, each by a list.
//!
//! Whatever an upgrade adds is refused or switched off until someone has checked it and listed it.
//! The snapshots in `tests/sql/snapshots` show all that DataFusion offers, and which of it is in.

mod calls;
mod functions;
mod rules;
mod syntax;

use std::sync::Arc;

use datafusion::execution::SessionStateBuilder;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::prelude::{SessionConfig, SessionContext};

pub use self::calls::check_calls;
pub use self::functions::is_in;
pub use self::syntax::check_syntax;

/// A context with only the listed functions and rules.
pub fn context(config: SessionConfig, runtime: Arc<RuntimeEnv>) -> SessionContext {
    let mut state = SessionStateBuilder::new()
        .with_config(config)
        .with_runtime_env(runtime)
        .with_default_features();
    functions::keep_listed(&mut state);
    SessionContext::new_with_state(rules::with_listed(state).build())
}
