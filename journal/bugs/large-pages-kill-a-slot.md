# Large Parquet pages killed a slot

**Found by:** An independent test at full size, on files that DuckDB wrote.

**How it showed:** DuckDB writes each column of a row group as one page, of up to 100 MB. One such column took a slot to 357 MiB of data, and three got it killed.

**Cause:** A page was fetched, joined and decompressed whole, outside the scan's share, and the batches of its last rows kept it alive beside the next.

**Fix:** A plain page of over 8 MiB is decompressed a megabyte at a time, and its decoder gets small pages. If its stored bytes do not fit the scan's share, they wait on scratch disk,
so a page's checksum is still tested before its first row. Any other large page (a dictionary, a list, a delta encoding or LZ4) is taken only if the slot
[has room for it](../asking-for-room.md). Otherwise the function leaves its shared scan, or fails with the column's name.
One such column now takes a slot to 257 MiB of data, and three to 231.

**Test:** `large_pages_are_read_a_part_at_a_time`, `a_page_that_must_be_read_whole_fails_where_there_is_no_room`

**Cost:** One more copy of those bytes, and a write to scratch. A scan of 420 MB of such pages took 0.5 to 0.7 CPU s, and 0.5 to 0.6 before. A large page that has no wanted row is decompressed all the same, if a later page has one.
