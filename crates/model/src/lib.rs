//! The vocabulary of rebundle: identities, stored records and the messages between processes.
//!
//! Nothing here performs I/O or decides anything.

pub mod api;
pub mod blocks;
pub mod catalog_link;
pub mod census;
pub mod chains;
pub mod checks;
pub mod connection;
pub mod coverage;
pub mod declarations;
pub mod diff;
pub mod digest;
pub mod ends;
pub mod error;
pub mod flow;
pub mod format;
pub mod hash_keys;
pub mod ids;
pub mod inspection;
pub mod inspection_link;
pub mod job;
pub mod layout;
pub mod plan;
pub mod project;
pub mod refresh;
pub mod release;
pub mod replay;
pub mod row_sums;
pub mod schema;
pub mod size;
pub mod slot_link;
pub mod spot_check;
pub mod stages;
pub mod state;
pub mod table;
pub mod time;
pub mod worker_link;

pub use blocks::{
    BUNDLE_BLOCKS, BlockRange, BundleId, BundleSet, DEFAULT_BLOCK_COLUMN, Span, list_ranges,
};
pub use coverage::{BlockSet, Coverage};
pub use error::{Problem, ProblemKind};
pub use format::FORMAT_VERSION;
pub use ids::{
    AttemptId, Epoch, JobId, RunId, RunSeq, StageName, TableId, TableName, TaskId, UserName,
    WorkerId,
};
pub use time::{Tick, UnixMillis};
