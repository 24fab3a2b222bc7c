# A whole table's files ignored `ORDER BY`

- **Found by:** An independent test of SQL models.
- **How it showed:** A file was several sorted pieces, and a new order counted as unchanged.
- **Cause:** A last stage that is cut by keys was taken never to order its rows.
- **Fix:** It sorts all of a task's rows in one call, and its digest counts their order. So a rerun whose tasks are divided otherwise rewrites the table.
- **Test:** `each_file_of_a_whole_table_has_the_order_of_the_latest_run`.
