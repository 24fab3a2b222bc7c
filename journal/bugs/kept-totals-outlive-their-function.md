# Kept totals outlived their function

**Found by:** An independent test of upkeep.

**How it showed:** A running balance's cache, twice the size of its source, stayed in the store after the table got a function without a window. `gc` took none of it.

**Cause:** Only a memo under the same key replaced one, and the collector kept them until the table was purged.

**Fix:** A run that gives a table another function has the collector delete that table's older memos. Naming them after their function lost: workers do not know its digest, and every rerun would write new objects.

**Test:** `memos_are_collected_once_their_table_has_another_function`. It failed on the code before the fix.

**Cost:** Each such change lists 16 folders, 15 times in two months. A function that keeps part of the table, or comes back by a rollback, computes all of its next refresh. What 0.8.0 left stays until the next change.
