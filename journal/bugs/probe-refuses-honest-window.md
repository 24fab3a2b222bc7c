# An honest window was refused

**Found by:** An independent test of Python functions.

**How it showed:** `lag` within a block was refused as working across blocks.

**Cause:** The check invented rows with ties, which DuckDB broke differently in a smaller batch.

**Fix:** The check uses real rows only.

**Test:** `a_window_within_a_block_is_accepted_however_its_library_breaks_ties`.

**Cost:** A function whose work across blocks the sample cannot show is answered by block, and not refused.
