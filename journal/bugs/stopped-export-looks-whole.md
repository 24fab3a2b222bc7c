# A stopped export looked whole

Found by an independent test of the clients.

**How it showed.** After SIGTERM the folder had some of the files.

**Cause.** They were moved in one by one, and only Ctrl-C was caught.

**Fix.** A folder that the export makes is filled by one rename. One that was there may be a mount or a working folder,
so files are still moved into it, but SIGTERM waits for that and an error takes them out again. SIGKILL during that move
still leaves some, beside `.partial`.

**Test.** `a_folder_takes_one_export` and `a_move_that_fails_midway_leaves_no_file` in
`crates/tables/src/export/staging.rs`. Neither sends a signal.

**Cost.** None.
