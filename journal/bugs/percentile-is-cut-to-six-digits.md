# `percentile_cont` had six digits

**Found by:** An independent test of SQL.

**How it showed:** The 95th percentile of 1, 2 and 3 was 2.899999.

**Cause:** DataFusion cuts the weight between two values down to millionths.

**Fix:** `percentiles.rs` takes the fraction as it was written, and finds the place and the weight in integers.

**Test:** `a_percentile_keeps_every_digit_of_its_weight`, and the witness of `Percentiles`.

**Cost:** Each group has a list of its own, and is sorted whole. That was not timed.
