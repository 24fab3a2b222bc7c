# A `float32` of 2^24 was refused even with `safe=False`

**Found by:** An independent test of the Python conversions.

**How it showed:** `pa.array(np.float32([3e7]), pa.int64(), safe=False)` failed. 0.6.0 committed the right value.

**Cause:** The check for integers that have passed through floats ignored `safe`.

**Fix:** That call passes. Without `safe=False` the refusal stays: 16,777,217 and 16,777,216 give the same `float32`.

**Test:** `a_conversion_with_a_schema_or_by_column_changes_no_value`.

**Cost:** None.
