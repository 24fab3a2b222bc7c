# An interrupted export left files

Found by an independent test of the clients.

**How it showed.** After Ctrl-C a hidden folder sometimes stayed, and refused the next export.

**Cause.** Aborted tasks still made files while it was being removed.

**Fix.** Files are made under a lock, which the removal takes and closes.

**Test.** `a_task_that_outlives_its_export_writes_nothing_into_the_next` in `crates/tables/src/export/staging.rs`.

**Cost.** Ctrl-C waits for the files that are being given added columns.
