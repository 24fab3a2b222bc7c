//! SQL functions: one `SELECT` on DataFusion, which can reach nothing but the tables it is given.
//!
//! [`select`] plans the text, with the corrections of [`exact`]. [`class`] reads from the plan where
//! it may be split, and [`prune`] and [`sieve`] what its scan may leave out. It then runs as
//! [`direct`] calls if it only filters and projects, and otherwise on [`operators`].

mod class;
mod direct;
mod errors;
mod exact;
mod function;
mod operators;
mod prune;
mod select;
mod sieve;
mod table;

pub use errors::problem;
pub(crate) use function::SqlFunction;
pub(crate) use operators::{EvenPool, ScratchFolder};
pub use select::{Select, session};
