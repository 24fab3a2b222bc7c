# A total of a large lookup was refused

- **Found by:** An independent test of SQL models.
- **How it showed:** It was said to read ten million rows again for each bundle.
- **Cause:** That limit also held for a stage with one call.
- **Fix:** It no longer does for a function that reads only tables without blocks. Beside a table with blocks, the sample still applies it.
- **Test:** `a_total_may_read_a_lookup_of_over_ten_million_rows`.
