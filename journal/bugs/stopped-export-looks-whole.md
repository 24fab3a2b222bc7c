# A stopped export looked whole

Found by an independent test of the clients.

**How it showed.** After SIGTERM the folder had some of the files.

**Cause.** They were moved in one by one, and only Ctrl-C was caught.

**Fix.** A folder that the export makes is filled by one rename. One that was there may be a working folder,
so it is set aside, filled and put back. A mount cannot be: SIGTERM waits for the move into it, and a file
`INCOMPLETE.parquet` lies there meanwhile. It is no Parquet, so after SIGKILL a reader of the folder fails.

**Test.** `a_folder_that_cannot_be_set_aside_is_unreadable_until_it_has_all_files`, `a_folder_takes_one_export`,
`a_folder_that_was_there_shows_all_files_or_none_and_stays_the_same_folder` and `a_move_that_fails_midway_leaves_no_file` in
`crates/tables/src/export/staging.rs`. None sends a signal.

**Cost.** None.
