# A bare key of a `LEFT JOIN` was taken for the right side's

**Found by:** An independent test of the changes to SQL.

**How it showed:** With `b.k` selected, `GROUP BY k` merged the rows that had no match. So did `HAVING` and `QUALIFY`. The
hint of a refusal also said to write `k` for `b.k`, which is wrong for such a join. Another test found that the bare
name was refused as unclear in `WHERE b.k IS NULL AND k > 1`.

**Cause:** Both keys are kept once `b.k` is named. DataFusion then finds two inputs, and looks among the outputs instead.

**Fix:** `bare_keys.rs` gives the bare name the marker that `ORDER BY` uses for inputs, with the join's tables. That
marker also took parts of `t.x[1]` for bare names, which failed such a sort key, and no longer does. An unfinished run
of an earlier release that names a key both ways stops.

**Test:** `a_bare_key_is_the_left_sides_though_the_right_sides_is_selected`,
`a_bare_key_is_clear_though_the_right_sides_is_named`
and `no_part_of_a_path_is_taken_for_a_bare_name`.

**Cost:** `SELECT b.k ... LEFT JOIN b USING (k) GROUP BY k` is refused, as in PostgreSQL.
