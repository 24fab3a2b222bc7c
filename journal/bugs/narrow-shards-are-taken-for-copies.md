# Shards whose rows are mostly equal are taken for copies

**Found by:** Trying variants of the fixes to copies.

**How it showed:** Sound shards of a table with only a block and one of two or three tokens were refused. With ten tokens they were
imported. 0.3.0 does the same.

**Cause:** Without a key, a file is a copy if half of its overlapping rows are in other files too. Here they are by chance.

**Fix:** None. Discounting the rows that repeat within a file would accept these. It would also accept a shard of such a table
that is left beside the file it was compacted into, and double its rows, so it was not built.

**Test:** `known_issue_shards_whose_rows_are_mostly_equal_by_chance_are_no_copies`, expected to fail.

**Cost:** Such a table needs `--allow-duplicates`.
