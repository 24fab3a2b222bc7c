# The repair of an update applied a later patch twice (partly open)

**Found by:** An independent test of the operator's tools.

**How it showed:** One update added the table `patch` to `t`, and was run again once `patch` had other rows. The repairs of a lost file applied the second patch
twice and the first not at all.

**Cause:** Each repair read `patch` as it is now.

**Fix:** An update that has since been run again on those bundles reads its other sources as they were. The last one reads them as they are.

**Test:** `the_repair_of_an_update_does_not_read_what_a_later_run_of_it_has_applied`
and `a_repair_whose_patch_has_expired_names_the_redo_that_goes_on`. Both failed without the fix.

**Cost:** Once those rows have expired, that repair is refused, and the bundle is listed as half rewritten. 0.4.0 went on, which was right if
the rerun overwrites the first run's change, and silently wrong if it adds to it. No record tells which, so the refusal names the `redo` for the first case.

**What is left:** The repair before it has been accepted by then, as `known_issue_no_repair_begins_that_an_expired_patch_will_stop` shows.
The same happens if those rows' files were deleted or damaged. And the run beneath still reads that source as it is now, so if it reads it too, the
bundle mixes two versions. Neither has a test of its own, and 0.4.0 had neither.

After another function, the repair reads the present rows: `known_issue_the_repair_of_an_update_reads_its_own_patch_whatever_applied_the_next`.
Going back there too was tried and undone. An independent test showed that it mixed two versions for most tables with two updates from one source,
and gave 500 where either version gives 100.
