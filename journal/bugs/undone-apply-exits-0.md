# The repeat of an undone apply exited 0

- **Found by:** An independent test of programs that call the commands.
- **How it showed:** `apply --id` said "Done" after its run was rolled back or its table dropped.
- **Cause:** It reported the apply's record, and asked only whether commits were lost.
- **Fix:** On attaching to an apply that is done, the command asks for the fates of its models' runs, and exits 1 if one was undone.
- **Test:** `apply::exits::the_repeat_of_an_apply_that_was_undone_fails`.
- **Cost:** One request for each 50 runs, on attaching.
