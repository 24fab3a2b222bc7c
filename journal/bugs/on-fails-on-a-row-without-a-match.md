# A condition of `ON` failed on a row without a match

**Found by:** An independent review of the known issues.

**How it showed:** `LEFT JOIN t ON t.k = b.k AND 10 / t.k > 1` failed for a zero that matched nothing.

**Cause:** DataFusion moves a condition on one side below its join. Only those of a `WHERE` were held back.

**Fix:** One of `ON` stays in its join too, and a copy that cannot fail goes below.

**Test:** `a_condition_of_on_does_not_fail_on_a_row_without_a_match`

**Cost:** Such a condition is computed twice.
