# One user's SQL failed another's Python

**Found by:** An independent test of limits.

**How it showed:** After hungry SQL, a function of 180 MiB was killed for using its slot's memory.

**Cause:** The allocator kept what the SQL had freed, and the watchdog counted it.

**Fix:** A slot gives its freed pages back before it starts Python.

**Test:** `memory_that_sql_has_freed_is_not_counted_against_python`.

**Cost:** The next SQL task touches fresh pages.
