# An edit of some blocks blocked the totals below (open)

**Found by:** The oracle of refreshes.

**How it showed:** A rerun of some `--blocks` left out a joined import. Each table that read that one whole was blocked with "fewer rows".

**Cause:** An import that was no longer behind a bundle counted as having lost its rows there.

**Fix:** None. This rule passed the test, but eases a guard, and was left out for want of an independent review:
That passes if every table that is read whole has the bundle, and its other imports are vouched for or no smaller.

**Test:** `known_issue_a_total_follows_a_table_that_no_longer_reads_an_import_in_one_bundle`.
