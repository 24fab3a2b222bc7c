//! SQL functions: one `SELECT` on DataFusion, which can reach nothing but the tables it is given.

mod bounded;
mod class;
mod comparisons;
mod constants;
mod decimals;
mod direct;
mod division;
mod errors;
mod filters;
mod floats;
mod frugal;
mod function;
mod grouping;
mod joins;
mod operators;
mod ordered;
mod overflow;
mod pool;
mod prune;
mod select;
mod sieve;
mod sort;
mod subqueries;
mod survey;
mod table;
mod unnest;
mod unordered;
mod window;

pub use errors::problem;
pub(crate) use function::SqlFunction;
pub(crate) use pool::EvenPool;
pub use select::{Select, session};
