# Two exports mixed in one folder

Found by an independent test of the clients.

**How it showed.** Both exited 0, and the folder held two versions.

**Cause.** An export looked once that the folder was empty, and claimed nothing.

**Fix.** It makes `.partial`, which only one can, and then checks that nothing else is there.

**Test.** `a_folder_takes_one_export` in `crates/tables/src/export/staging.rs`.

**Cost.** None.
