# A function's own conversion to Arrow loses values

**Found by:** An independent test of Python functions.

**How it showed:** A function calls DuckDB's `to_arrow_table()` on a `TIMETZ`, or Polars' `to_arrow()` on objects. The table holds a time
without its zone, or addresses.

**Cause:** The loss happens inside the function, which then returns ordinary Arrow data with no sign of it. A frame or relation that is
returned as it is gets refused.

**Fix:** This was first thought to have none. But the runner loads the function, so it can wrap each library's conversions as that
library is imported. The same check of types then serves the function's calls and the runner's. Importing all three libraries
beforehand would cost every function their time and memory.

**Test:** `a_functions_own_conversion_changes_no_value`.

**Cost:** A function cannot convert such a column even if it drops it afterwards. Before DuckDB 1.4, a connection does not give its
result's types, so only relations are checked.
