//! Parquet on the object store, as streams of Arrow batches in bounded memory.
//!
//! [`Scan`] reads source files, [`FileWriter`] writes one file of a target, and the functions
//! beside them convert between Arrow's types and a table's. No conversion ever changes a value: it
//! is exact, or it fails and names the value.

mod error;
mod filter;
mod io;
mod page_header;
mod partial;
mod read;
mod scratch;
mod types;
mod weight;
mod write;

pub use error::Error;
pub use filter::{FileFilter, FilterBuilder, Filters, OneOf, PageStarts, Part};
pub use io::{Io, Limits};
pub use partial::{PartialWriter, read_partials};
pub use read::{
    ColumnPredicate, Footer, Footers, Input, Keep, Prune, Route, Scan, ScanBatch, ScanOptions,
    chunk_crcs, is_true, matches_etag, prove, rows_as_stored,
};
pub use scratch::{Frame, OpenScratch, ScratchFile, ScratchReader, ScratchWriter};
pub use types::{
    Content, LITTLE_ENDIAN, WORD, check_fits, conform, conform_keeping_layouts, dense_type,
    little_endian_columns, output_columns, output_columns_with_block, scan_schema, target_schema,
    to_text, undecided_columns, unify,
};
pub use weight::{Scale, light_rows, unpinned, weight};
pub use write::{FileWriter, MinEntries, WriteOptions};
