# Deep SQL was not planned in time

**Found by:** The tests, before any release had it.

**How it showed:** A query of 600 filtered steps was refused after two minutes, where it took 16 s.

**Cause:** The search for tested windows rebuilt all nodes below each filter.

**Fix:** A plan without windows is not searched. One with a window still takes time with the square of its depth.

**Test:** `query_and_the_check_answer_deep_sql_or_name_the_limit`.

**Cost:** None.
