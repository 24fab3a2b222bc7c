# A mistaken check outlasted its run

**Found by:** An independent review of the new rule of claims.

**How it showed:** A first run failed a check and was finished without it. Every later refresh failed on that check.

**Cause:** A run counted as unfinished unless it had settled each bundle itself.

**Fix:** Its checks end once later runs have written all that it left.

**Test:** `the_checks_of_a_failed_run_end_once_later_runs_have_finished_it`.
