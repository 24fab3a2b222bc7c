//! What is stored, and how it is read and changed.

pub mod censuses;
pub mod chains;
pub mod keys;
pub mod listings;
pub mod long_reads;
pub mod probes;
pub mod provenance;
pub mod records;
pub mod store;
pub mod summaries;
pub mod txn;
pub mod versions;
