# An old table vouches for a hole that its source no longer has

**Found by:** An independent test of restores and upgrades.

**How it showed:** 0.2.0 imported a file with a hole, made a table from it, and then imported the whole export. After the
upgrade, a run from that stale table erased its target's rows in the hole.

**Cause:** `doubts.rs` surveys only a source's present version, not the one that the table was made from.

**Fix:** None yet. Survey each version that a table's runs have read, and take the blocks for unsure where that version's
files are gone.

**Test:** `known_issue_the_version_that_an_earlier_release_made_a_table_from_is_surveyed`, expected to fail.

**Cost:** None.
