//! Makes files and folders durable.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::LazyLock;

/// With this variable set, a test build syncs nothing. A release build ignores it.
///
/// The test suite sets it, since a thousand clusters' syncs would queue at one disk, and only a power
/// cut can tell the difference. See journal/ci-time.md.
pub const SKIP_SYNCS: &str = "REBUNDLE_TEST_SKIP_SYNCS";

pub fn sync(file: &File) -> io::Result<()> {
    static SKIPS: LazyLock<bool> =
        LazyLock::new(|| cfg!(debug_assertions) && std::env::var_os(SKIP_SYNCS).is_some());
    if *SKIPS { Ok(()) } else { file.sync_all() }
}

pub fn sync_dir(dir: &Path) -> io::Result<()> {
    sync(&File::open(dir)?)
}
