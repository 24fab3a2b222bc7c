# A refresh whose commits were lost still counted as done

**Found by:** An independent test of the operator's tools.

**How it showed:** After a restore in which only the catalog went back, `wait` and `refresh --id` exited 0 and called the table
fresh.

**Cause:** Only runs were compared with the catalog. A refresh's status was its stored record.

**Fix:** The scheduler gives a done refresh the fate of its runs, so it has failed for every client.

**Test:** `a_refresh_whose_commits_are_lost_is_not_done`.

**Cost:** The status of a done refresh needs the catalog.
