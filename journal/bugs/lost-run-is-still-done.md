# A run that the catalog had lost was still done

**Found by:** An independent test of the core.

**How it showed:** The state lost more of the catalog's log than of the scheduler's, and the operator accepted it. Repeating
the lost fix with `--id` exited 0, and the table had the old rows. A run whose open was lost never ended.

**Cause:** Each state is accepted by itself, and nothing compared them.

**Fix:** The catalog tells how many of a run's bundles it has settled. With fewer than the scheduler counts, commands and the
page show the run as undone, and `run --id` exits 1. A job that the catalog does not know fails, and its run can be closed.

**Test:** `a_run_whose_commits_the_catalog_lacks_is_undone` covers the new rule, and
`a_run_that_the_catalog_has_lost_fails_and_can_be_closed` failed without the fix.

**Cost:** None.
