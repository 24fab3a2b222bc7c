//! The catalog's records as earlier formats had them, and what they add up to.
//!
//! A type names only the fields that some step reads. A step changes a record's JSON in place, so the
//! others pass through untouched. Only a type that a step writes whole can be serialised.

pub mod ancestry;
pub mod history;
pub mod imports;
pub mod keys;
pub mod listings;
pub mod marks;
pub mod runs;
pub mod specs;
pub mod succession;
pub mod summaries;
pub mod tables;
pub mod versioned;
