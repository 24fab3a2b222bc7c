# A move to a source that was ahead went back to the old one

**Found by:** An independent review.

**How it showed:** A table's last bundle, which a refresh had made, was run from a provider that was 300 blocks ahead. Later blocks came from the old one.

**Cause:** Amid refreshed blocks, a run reached the table's end only if its own source ended there.

**Fix:** A run also records that neither the table nor its earlier sources passed its end. Runs of 0.6.0 have no such record.

**Test:** `a_move_of_the_last_bundle_to_a_source_that_is_ahead_reaches_the_tables_end`.
