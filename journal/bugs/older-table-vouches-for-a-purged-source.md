# An older table vouches for a source of which nothing is left

**Found by:** A review of the survey of older sources.

**How it showed:** Only in a test. An earlier release makes a table from an import with a hole. That source is dropped and purged before
0.4.0 has surveyed it. The table then vouches for the hole. The same holds for a table of 0.1.0 whose version of its source has
been replaced and has expired, and it held if a table between the two had been purged.

**Cause:** No record or file shows the hole any more. 0.1.0 did not even record which version a run read.

**Fix:** None, unless a new source has the dropped one's name: the table is then unsure until it is made again. Doubting every such table
would refuse each rerun from it for good, though nearly all are sound and none can be made again. Its own rows do not tell a hole from a
stretch that its function filtered out.

A purged table between is traced by the outlines of its runs. Those do not say which version of an import they read, so for 0.2.0 this
finds only the holes in files that the source has had from the first. `a_hole_is_traced_through_a_table_that_has_been_purged` shows it.

**Test:** `known_issue_an_older_table_does_not_vouch_for_a_source_that_was_purged_before_its_survey`, expected to fail.

**Cost:** None.
