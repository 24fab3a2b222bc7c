# `floor` of a large integer lost digits

**Found by:** Earlier work that was not released.

**How it showed:** `floor(9007199254740993)` was one short, and so were `array_sum` and its kin.

**Cause:** DataFusion computes them in doubles.

**Fix:** They fail if the same call on magnitudes reaches 2^53, which bounds every step. Giving an integer would have
changed stored types and `floor(x) / 2`. Checking only the result would miss `array_sum([x, 2, -x])`.

**Test:** `what_a_double_would_round_fails`. It failed on the code before the fix.

**Cost:** A second call of the function.
