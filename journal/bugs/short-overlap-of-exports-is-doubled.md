# Two exports that shared a few rows were doubled

**Found by:** An independent test of imports.

**How it showed:** Two unsorted exports without a key shared two blocks of four rows. Both were imported.

**Cause:** A stretch of doubled blocks needed 32 rows to rule out chance.

**Fix:** The files' bounds rule it out too. A doubled stretch of any length is refused if some of its files end in it and all the
others begin in it. The shards of one export go on past their equal rows, or all begin or end together.

**Test:** `a_few_doubled_rows_without_a_key_are_refused`. It fails without the fix.

**Cost:** None. Under 32 equal rows that are at no such seam, and are under half of each file's, still pass. Sound shards of a table
without a key have just those by chance.
