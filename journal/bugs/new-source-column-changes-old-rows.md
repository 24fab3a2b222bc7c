# A source's new column changed a function's meaning

**Found by:** An independent test of refresh.

**How it showed:** A `NATURAL JOIN` gained a key. The refresh made only the new blocks so, and exited 0.

**Cause:** A new column counts as no change, whatever the function.

**Fix:** A pass is refused if its rows or old columns now rest on a source's new column, and a table that it meets has one of that name. A rerun is the way on. To mark every bundle stale at any new column would have had whole tables computed for nothing.

**Test:** `a_new_column_that_gives_a_function_another_meaning_blocks_its_table`.
