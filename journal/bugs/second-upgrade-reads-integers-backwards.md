# After two upgrades, ClickHouse's integers read backwards

**Found by:** An independent reading of the known issues.

**How it showed:** A source of 0.2.0 had a column of 32 bytes that ClickHouse wrote, with no record of their order. If 0.3.0 to
0.6.0 had upgraded it, runs read it as stored.

**Cause:** Only the step that converts those releases' listings marked such files, and it had already run.

**Fix:** No mark is needed. Every later import records either meaning, so a read refuses such a column if it has neither.

**Test:** `a_column_that_may_be_backwards_is_not_read`.

**Cost:** A hash that 0.2.0 imported with `--raw-bytes` has to be imported again.
