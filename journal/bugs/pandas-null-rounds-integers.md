# Large integers were rounded beside a null

**Found by:** An independent test of Python functions.

**How it showed:** `batch.to_pandas()` made doubles of them, which were stored as integers.

**Cause:** Any whole double was taken for an integer.

**Fix:** A float that stands for several integers, as from 2^53 on, fits no integer or decimal column.

**Test:** `a_value_that_would_change_is_named`.

**Cost:** A function that means such a double must cast it itself.
