# An old table vouches for a hole that its source no longer has

**Found by:** An independent test of restores and upgrades.

**How it showed:** 0.2.0 imported a file with a hole, made a table from it, and then imported the whole export. After the
upgrade, a run from that stale table erased its target's rows in the hole.

**Cause:** `doubts.rs` surveys only a source's present version, not the one that the table was made from.

**Fix:** [Each run is traced to the files that it read](../older-sources.md), whose verdict outlasts them. Where they expired
unchecked, its rows are unsure. This reaches the tables and unfinished runs that 0.3.0 made from such a table.

**Test:** `an_older_table_keeps_the_verdict_on_the_files_that_it_was_made_from_when_they_are_gone`, which replaces an expected
failure, `bundles_whose_files_expired_before_any_survey_neither_replace_rows_nor_lose_them` and
`what_0_3_0_made_from_a_hole_that_it_missed_is_unsure_too`.

**Cost:** Each retained version that an older run read is surveyed. A sound stale table whose input has expired replaces no rows
until it is made again.
