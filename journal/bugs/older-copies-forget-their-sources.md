# A copy that 0.2.0 had published forgot its sources

**Found by:** A review of the table's history.

**How it showed:** Once the table that it had replaced was purged, a change to that table's source no longer made the
copy stale.

**Cause:** 0.2.0 stored nothing at a publish, so the sources were read from the old table's records.

**Fix:** They are stored with the copy just before the purge. If 0.2.0 did the purge itself, no record is
left, and the copy is marked stale for that reason.

**Test:** `a_copy_that_format_2_published_keeps_its_sources_when_its_original_is_purged`, and
`a_copy_whose_original_was_purged_under_format_2_is_marked_stale` for the rest.

**Cost:** A purge reads its heir's bundles once. A copy without a record stays marked until it is rerun, even if it is right.
