# A join to constants took the ties of a `SOURCE`'s `ORDER BY` out of the files' order

- **Found by:** A review of the [fix for ties](ties-of-a-source-follow-the-spills.md), before its release.
- **How it showed:** With `JOIN (VALUES ...)` or `(a, b) NOT IN (...)` and `ORDER BY block_number`, a Python function got a block's rows by their columns. In 0.8.0, or without the `ORDER BY`, they followed the files.
- **Cause:** A sort over any lookup that is not probed broke its ties by the columns.
- **Fix:** Such a lookup keeps the order of its input, as it does without a sort, and the sort is stable.
- **Test:** `ties_of_a_sources_order_follow_its_files_after_any_lookup`.
- **Cost:** One more sort for such a `SOURCE`.
