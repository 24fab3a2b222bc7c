//! The SQL dialect: one `SELECT` on DataFusion, which can reach nothing but the tables it is given.
//!
//! [`Select`] parses and plans the text, with only what is [`allowed`]. Wherever DataFusion would
//! give wrong rows without a word, a [`Patch`] corrects the plan or refuses the query.

mod allowed;
mod bind;
mod borrowed;
mod errors;
mod exact;
mod meetings;
mod outline;
mod params;
mod patch;
mod select;
mod size;
mod spill;
mod stamps;
mod syntax;
mod visit;
mod walk;

pub use errors::{duplicate, problem};
pub use exact::{
    LISTING, Length, PICKING, always_has_one_order, canonical, canonical_keys, holds_all,
    keep_places, key_at, settle, try_calls, with_as_of_ties, with_plain_keys,
};
pub use meetings::meetings;
pub use outline::outline;
pub use params::bind_checks;
pub use patch::{Patch, skips_first_try};
pub use rebundle_abi::OutputKinds;
pub use select::{Select, Table};
pub use spill::spill_to;
pub use stamps::stamps;
pub use walk::{any_node, subquery};
