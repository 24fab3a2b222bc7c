# A distinct count beside a `first_value` did not spill

**Found by:** The author of the spilling of distinct counts, who listed it as left.

**How it showed:** The bundle failed for want of memory.

**Cause:** The second try's sorts would have changed which of tied rows comes first, so they were left out.

**Fix:** The rows are numbered before the sorts, and `first_value` breaks its ties by that number.

**Test:** `a_distinct_count_beside_a_first_value_spills`

**Cost:** Eight more bytes a row in those sorts. Beside a list, `nth_value` or `any_value`, the values must still fit.
