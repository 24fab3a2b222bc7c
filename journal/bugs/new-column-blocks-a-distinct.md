# A new column blocked the refresh of a `DISTINCT *`

- **Found by:** An independent review of this release's fixes.
- **How it showed:** The refresh asked whose `chain_id` the SQL meant, though it named none.
- **Cause:** Any new column that decides rows, and that a joined table has too, counted as a captured name.
- **Fix:** The SQL must also have that name unqualified, or a `NATURAL JOIN`.
- **Test:** `a_distinct_star_may_gain_a_column_that_a_joined_table_has`
