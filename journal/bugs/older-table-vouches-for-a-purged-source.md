# An older table vouches for a source of which nothing is left

**Found by:** A review of the survey of older sources.

**How it showed:** Only in a test. An earlier release makes a table from an import with a hole. That source is dropped and purged before
0.4.0 has surveyed it. The table then vouches for the hole. The same holds if a table between the two has been purged, and for a table of 0.1.0
whose version of its source has been replaced and has expired.

**Cause:** No record or file shows the hole any more. 0.1.0 did not even record which version a run read.

**Fix:** None, unless a new source has the dropped one's name: the table is then unsure until it is made again. Doubting every such table
would refuse each rerun from it for good, though nearly all are sound and none can be made again. Its own rows do not tell a hole from a
stretch that its function filtered out.

**Test:** `known_issue_an_older_table_does_not_vouch_for_a_source_that_was_purged_before_its_survey`, expected to fail.

**Cost:** None.
