//! Conversions between Arrow's types and those of sources and targets.

mod cast;
mod clickhouse;
mod source;
mod target;
mod text;

pub(crate) use cast::cast_exact;
pub use cast::{conform, conform_keeping_layouts};
pub use clickhouse::{Content, LITTLE_ENDIAN, WORD, little_endian_columns, undecided_columns};
pub(crate) use clickhouse::{cast_stored, reversed};
pub(crate) use source::scan_type;
pub use source::{dense_type, scan_schema, unify};
pub use target::{check_fits, output_columns, output_columns_with_block, target_schema};
pub use text::to_text;

/// The zone of every timestamp that has one. Parquet and Iceberg store instants, not zones.
const UTC: &str = "+00:00";
/// How deeply a source's types may be nested, where a list or a map may count twice. A target's 32
/// levels fit, and so does the recursion of whatever handles them.
pub(crate) const MAX_DEPTH: usize = 100;
