//! Runs SQL functions, which [`rebundle_sql`] has planned.
//!
//! [`cross_bundle`] proves that running one bundle at a time gives the rows of one query.
//! [`class`] reads from the plan where it may be split, and [`prune`] and [`sieve`] what its scan may
//! leave out. It then runs as [`direct`] calls if it only filters and projects, and otherwise on
//! [`operators`].

mod class;
mod cross_bundle;
mod direct;
mod function;
mod operators;
mod prune;
mod sieve;
mod table;

pub use function::SqlFunction;
pub use operators::{EvenPool, ScratchFolder};
