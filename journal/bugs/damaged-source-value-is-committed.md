# A damaged value of an uploaded file was committed

Found by an independent test of imports. One bit flipped on the store's disk, in a file without page checksums. A run
committed the wrong value.

**Cause.** The import recorded nothing by which a reader could tell.

**Fix.** It records the CRC-32 of each column chunk of a local file, and readers check it. Checksums of fixed blocks
were weighed too: they make either the listing or every small read many times larger.

**Test.** `no_damaged_chunk_of_an_imported_file_is_read`. Seen to fail with the fix switched off.

**Cost.** About 11 bytes of listing for each chunk. A row group that is too large to hold is fetched twice. Files that
an earlier release imported have no checksums.
