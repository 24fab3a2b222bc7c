# A bare key of a `LEFT JOIN` can be taken for the right side's (open)

**Found by:** An independent test of the changes to SQL.

**How it showed:** With `b.k` selected, `GROUP BY k` merged the rows that had no match. So did `HAVING` and `QUALIFY`. The
hint of a refusal also said to write `k` for `b.k`, which is wrong for such a join.

**Cause:** Both keys are kept once `b.k` is named, and DataFusion looks among the outputs first.

**Fix:** Only of the hint. The bare name should be given the left side's qualifier.

**Test:** `known_issue_a_bare_key_is_the_left_sides_though_the_right_sides_is_selected`.

**Cost:** None.
