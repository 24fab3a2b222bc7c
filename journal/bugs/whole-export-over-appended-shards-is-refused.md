# A whole export was refused in the place of small appended shards (open)

**Found by:** The oracle, at seed 97000533.

**How it showed:** A sparse source without a key had three shards appended. A complete export with other stamps was then refused for lacking 7 rows, and changed nothing.

**Cause:** Not diagnosed.

**Fix:** None was tried.

**Test:** The oracle's `known_issue_a_whole_export_may_replace_small_shards_that_were_appended`.

**Cost:** None.
