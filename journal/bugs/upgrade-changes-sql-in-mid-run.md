# An upgrade changed a run's SQL in mid-run

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A run that was half done at the upgrade ended with two meanings of `substr(text, -n)`.
- **Cause:** A run pinned its text, and not the rules that it was accepted under.
- **Fix:** A list of changed forms came first. Now the run [compares its rows](../meaning-changes.md).
- **Test:** `a_run_whose_rows_differ_or_fail_commits_no_more_however_often_it_is_resumed`.
