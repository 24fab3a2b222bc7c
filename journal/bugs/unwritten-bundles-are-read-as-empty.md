# What a run had left unwritten was read as empty

- **Found by:** An independent test of analysts' models.
- **How it showed:** A join to a total whose first run had failed gave nulls. A join to pools that lacked their first bundle lost swaps.
- **Cause:** A table that was read whole was checked only for gaps between its bundles, and at its end.
- **Fix:** The open refuses a table that no run has written, or that lacks bundles of a run whose rows it holds. Bundles that its sources no longer have do not count.
- **Tests:** `a_table_that_was_never_written_is_not_read_as_empty` and `a_table_whose_run_failed_at_either_end_is_not_read_whole`.
- **Cost:** An open reads the records of the runs behind each such table.
