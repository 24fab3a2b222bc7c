//! Runs SQL functions, which [`rebundle_sql`] has planned.
//!
//! [`cross_bundle`] proves that running one bundle at a time gives the rows of one query.
//! [`class`] reads from the plan where it may be split, and [`pushdown`] what its scan may leave out.
//! [`lookups`] restates joins to them. Then the filters and projections above each scan are lowered
//! by [`routed`] to [`direct`] calls on dense columns. The rest, if any, runs on [`operators`].

mod class;
mod cross_bundle;
mod direct;
mod fields;
mod function;
mod lock;
mod lookups;
mod operators;
mod pipeline;
mod prune;
mod pushdown;
mod routed;
mod table;

pub use function::SqlFunction;
pub use lock::Lock;
pub use operators::{EvenPool, ScratchFolder};
pub use pushdown::Pushdown;
pub use table::{as_planned, cast_to};
