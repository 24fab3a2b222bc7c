# The web page gave commands that failed, and called faults green

**Found by:** An independent test of the page in a browser.

**How it showed:** A mending command had `--from` beside `SOURCE`, lost `--drop-checks`, and closed an open range, so the table never grew. A diff that fails a check, and a half-rewritten table, were green. A refresh was offered where it could not help.

**Cause:** The API did not give the page those facts, or the page did not read them.

**Fix:** `remains` has `onward` and `drops_checks`, and `lineage` has `half_rewritten` and `is_writable`. The page also shows stages, spared bundles and later blocks, promises no resume, and stops polling once signed out.

**Test:** `a_browser_mends_a_first_run_with_its_query_and_without_an_end`, `a_browser_shows_the_check_that_a_diff_would_fail`, `a_browser_calls_no_half_rewritten_table_fresh`

**Cost:** None.
