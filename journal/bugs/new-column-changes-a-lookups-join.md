# A new column changed the meaning of more functions

**Found by:** An independent test of refresh.

**How it showed:** A lookup gained a column that a `NATURAL JOIN` or a bare name then took, and the refresh rewrote all history: 500 of 2,000 rows stayed.
So it went for a Python `SOURCE`, a total and a replayed update. A renamed key doubled all rows.

**Cause:** The guard looked only at the bundled sources of plain SQL, in a pass's first step, and only for gained columns.

**Fix:** `refresh/captured_names.rs` judges every step, by the columns that its plan reads of any table. A `NATURAL JOIN` may lose no key either.

**Test:** `a_lookups_new_column_that_gives_a_function_another_meaning_blocks_its_table`, and the two after it.

**Limit:** Whether a name is bare is read from the SQL's text. A new column that shadows only an alias is not seen.

**Review:** An independent test lost rows to a bare name whose column had gone, and beside a `UNION ALL BY NAME`. It was also blocked by
an unrelated name. A bare name now counts only beside a subquery that can see outer columns: `a_bare_name_neither_falls_...`.
A second review hid such a subquery behind a comment, so a comment now counts as its start.
