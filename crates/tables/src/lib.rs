//! What a client does with a table's files. It needs only store keys that can read.

mod export;
mod import;
mod query;
mod verify;

use rebundle_sources::{steps, stores};

pub use export::{Exported, export};
pub use import::{Destination, Follower, ImportOptions, Imported, Look, Place, Seed, import};
pub use query::{Answer, Preview, query};
pub use rebundle_sources::type_name;
pub use steps::Progress;
pub use verify::{Damage, Verified, verify};
