# One user's SQL had another's Python refused

**Found by:** An independent test of limits.

**How it showed:** After a hungry dry run, a function of 100 MiB was refused for its memory.

**Cause:** The check's process kept what the SQL had freed, and evicted Python to make room.

**Fix:** A slot gives its freed pages back before it starts Python.

**Test:** `memory_that_sql_has_freed_is_not_counted_against_python`.

**Cost:** The next SQL task touches fresh pages.
