# A list beside `random()` killed its slot

- **Found by:** An independent review of the known issues.
- **How it showed:** A sort key with `range(n)` and `random()` built the lists of a whole batch.
- **Cause:** No volatile expression was computed in steps.
- **Fix:** It is, and stays volatile.
- **Test:** `a_sort_key_with_a_draw_builds_its_lists_a_few_at_a_time`.
