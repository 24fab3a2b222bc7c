# A function's own conversion to Arrow loses values

This has no fix in rebundle.

**Found by:** An independent test of Python functions.

**How it shows:** A function calls DuckDB's `to_arrow_table()` on a `TIMETZ`, or Polars' `to_arrow()` on objects. The table holds a time
without its zone, or addresses.

**Cause:** The loss happens inside the function, which then returns ordinary Arrow data with no sign of it. A frame or relation that is
returned as it is gets refused.

**Test:** `a_zone_that_the_functions_own_conversion_drops_is_noticed`, expected to fail.
