# A rebuild with an old list could be published only once

- **Found by:** An independent review of publishes.
- **How it showed:** A table was rebuilt from its import, filtered by a list that had once been totalled from it. The second publish was refused as made from an earlier table.
- **Cause:** Any table that was read whole counted as the rows' origin. An earlier try passed over all that both tables had read, which let a copy of a total drop a fix.
- **Fix:** A table is passed over only if the plan shows that it gives no values, it never had the name, and the present table has read the same rows of it.
- **Test:** `a_table_is_rebuilt_twice_with_a_list_that_was_once_totalled_from_it`.
