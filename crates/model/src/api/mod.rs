//! Bodies of the users' HTTP API. An error's body is a [`crate::Problem`].

pub mod advice;
pub mod apply;
pub mod drafts;
pub mod import_pages;
pub mod lineage;
pub mod nodes;
pub mod receipts;
pub mod refresh;
pub mod repair;
pub mod reservations;
pub mod revisions;
pub mod runs;
pub mod stages;
pub mod tables;
pub mod undo;
pub mod users;
