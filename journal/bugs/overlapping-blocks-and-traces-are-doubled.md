# Overlapping exports of blocks or traces were doubled

- **Found by:** An independent test of the clients.
- **How it showed:** Two unsorted exports of traces shared 300 blocks. Appended blocks or traces differed from the source's
  in one column. Each was imported with exit 0.
- **Cause:** Neither table had a key, and half of a file's rows had to have twins. `last_modified` counted as content.
- **Fix:** A block's hash is its key, and a trace's address is part of its key. Without a key, a stretch of blocks with 32
  distinct rows that all have twins is refused too.
- **Test:** `a_block_or_a_trace_is_not_doubled_by_a_column_that_differs` and
  `unsorted_exports_without_a_key_that_share_a_few_blocks_are_refused`. Both fail without the fix.
- **Cost:** None. Fewer equal rows, in a table without a key, are told from chance only [at a seam](short-overlap-of-exports-is-doubled.md).
