//! Runs SQL functions, which [`rebundle_sql`] has planned.
//!
//! [`cross_bundle`] proves that running one bundle at a time gives the rows of one query.
//! [`class`] reads from the plan where it may be split, and [`pushdown`] what its scan may leave out.
//! A plan that only filters, projects and unites is lowered by [`routed`] to [`direct`] calls on
//! dense columns. Any other runs on [`operators`]. Before all that, [`whole`] turns joins to tables that
//! are read whole into projections.

mod class;
mod cross_bundle;
mod direct;
mod extension;
mod flow;
mod function;
mod growth;
mod operators;
mod pipeline;
mod prune;
mod pushdown;
mod routed;
mod table;
mod whole;

pub use cross_bundle::{TieInputs, Unknown, block_first, is_hash};
pub use function::{SqlFunction, Ties};
pub use operators::EvenPool;
pub use pushdown::Pushdown;
pub use whole::Whole;
