# Valid arithmetic on times was refused

**Found by:** An independent test of SQL.

**How it showed:** `from_unixtime` of an unsigned column, an interval times an integer, and a decimal against a long
constant were refused in DataFusion's words.

**Cause:** DataFusion has no signatures for them, and compares decimals in 38 digits.

**Fix:** A function that takes no unsigned 64-bit integer gets it as a `BIGINT`. Intervals have a checked product. Such
a comparison is made in 76 digits.

**Test:** `any_integer_counts_seconds_or_steps` and `a_common_type_holds_every_operand`. It failed on the code before
the fix.

**Cost:** None.
