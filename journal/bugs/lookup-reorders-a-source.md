# A lookup changed the order of a Python function's rows

- **Found by:** An independent test of the path of rows.
- **How it showed:** With `LEFT JOIN (VALUES ...)`, a `NOT IN` of two columns or over ten million prices, a block's rows were not in the order of the files.
- **Cause:** The order was guessed from how the function may be split.
- **Fix:** It is derived from the plan's root. A join that is no probe has its rows numbered before it, and sorted after.
- **Test:** `python_gets_rows_in_the_order_of_the_files_after_any_lookup`.
- **Cost:** One sort for each such join in a `SOURCE`.
