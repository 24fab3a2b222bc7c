//! Runs SQL functions, which [`rebundle_sql`] has planned.
//!
//! [`cross_bundle`] proves that running one bundle at a time gives the rows of one query.
//! [`class`] reads from the plan where it may be split. Each scan, with the filters and projections
//! above it, becomes a [`leaf`]: a route whose [`pushdown`] is [`implied`] by them, and [`direct`] calls
//! on dense columns. The rest of a plan runs on [`operators`]. Before all that, [`whole`] turns joins to
//! tables that are read whole into projections, and [`stages`] cuts a plan that needs rows of several
//! bundles into ones that do not.

mod casts;
mod choose;
mod class;
mod condition;
mod cross_bundle;
mod demands;
mod direct;
mod fallible;
mod flatten;
mod flow;
mod function;
mod growth;
mod implied;
mod leaf;
mod lower;
mod needs;
mod normal;
mod one_of;
mod operators;
mod order;
mod pipeline;
mod prune;
mod pushdown;
mod stages;
mod table;
mod whole;

pub use condition::Condition;
pub use cross_bundle::{TieInputs, Unknown, block_first, is_hash};
pub use function::{Planned, SqlFunction, Ties};
pub use operators::{EvenPool, run_frugally};
pub use order::Order;
pub use pushdown::Pushdown;
pub use stages::{StageFunction, Staged, footprints};
pub use whole::{Bloom, Listed, Lookups, Sought, Whole, Witness, fingerprint};
