# A stopped export looked whole

Found by an independent test of the clients.

**How it showed.** After SIGTERM the folder had some of the files.

**Cause.** They were moved in one by one, and only Ctrl-C was caught.

**Fix.** A folder that the export makes is filled by one rename. One that was there may be a shell's own, or shared with a
container, so it is not replaced: it is renamed aside, filled, and renamed back. Files are synced first.

**Still open.** A mount, or a folder with a read-only parent, cannot be renamed, and no call moves many files in one step.
SIGTERM waits for that move and an error takes the files out again, but SIGKILL leaves some, beside `.partial`.

**Test.** Those of `crates/tables/src/export/staging.rs`. None sends a signal: they look at the folder between the moves.
The open part is `known_issue_a_folder_that_cannot_be_set_aside_shows_all_files_or_none`. No test shows the syncs.

**Cost.** One sync a file, 16 at a time.
