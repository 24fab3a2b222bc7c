//! The S3 stand-in for local clusters and tests.
//!
//! It keeps the part of S3's contract that rebundle's promises rest on: a conditional PUT has one
//! winner, user metadata is kept, checksums are verified, and an object is neither acknowledged nor
//! visible until its file and its directory are synced.

mod bucket;
mod checksum;
mod config;
mod emulation;
mod lanes;
mod listing;
mod multipart;
mod object;
mod s3;
mod server;
mod sync;

pub use config::Config;
pub use emulation::Emulation;
pub use server::{Args, Server, run};
pub use sync::SKIP_SYNCS;

/// Runs file operations off the network threads. Once started they finish, even if the client has
/// gone away, so no request stops half done.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("file operations do not panic")
}
