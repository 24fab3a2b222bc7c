# Spark's `lz4` file was called damaged

- **Found by:** An independent test of connectors.
- **How it showed:** A sound file could not be read once a page had over 256 KiB.
- **Cause:** Hadoop cuts such a page into several chunks under one length. The `parquet` crate expects one.
- **Fix:** The page reader takes that framing apart itself. A copy of part of a file, for a reorg or a lake's deletes, gives the `parquet` crate pages that were opened in the same way.
- **Test:** `lz4_is_read_in_any_blocks_and_chunks_and_without_them` and `a_reorg_cuts_a_file_with_a_page_of_several_chunks`.
