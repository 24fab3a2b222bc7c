//! The users' commands. All but [`decode`], [`setup`] and [`tokens`] talk to a running cluster.

mod advice;
pub mod apply;
pub mod cluster;
pub mod declare;
pub mod decode;
mod diff;
pub mod files;
pub mod follow;
mod following;
pub mod query;
pub mod refresh;
pub mod runs;
pub mod setup;
mod shared_work;
pub mod stages;
pub mod submit;
pub mod tables;
pub mod tokens;
pub mod users;
mod waiting;
