# The repeat of an apply that needed no run missed an undo

- **Found by:** An independent review of exit codes.
- **How it showed:** `apply --id` exited 0 after its stage was dropped, or its table's function rolled back.
- **Cause:** The repeat asked only what had become of the apply's own runs, and it had none.
- **Fix:** The catalog is also asked whether the stage is still there, whether each table that matched its file still has its name, and whether a run from before the apply has been undone since. A new dry run was rejected: it runs Python, and fails a repeat after any later apply.
- **Test:** `apply::exits::the_repeat_of_an_apply_that_needed_no_run_fails_after_an_undo`.
- **Cost:** One question to the catalog, in place of a list of all tables.
