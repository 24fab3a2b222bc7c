//! What is stored, and how it is read and changed.

pub mod ancestry;
pub mod censuses;
pub mod chains;
pub mod doubts;
pub mod imports;
pub mod ingredients;
pub mod keys;
pub mod listings;
pub mod load;
pub mod long_reads;
pub mod marks;
pub mod notes;
pub mod provenance;
pub mod records;
pub mod remakes;
pub mod retractions;
pub mod sabotage;
pub mod store;
pub mod succession;
pub mod summaries;
pub mod survey;
pub mod thresholds;
pub mod txn;
pub mod versioned;
pub mod versions;
pub mod writers;
