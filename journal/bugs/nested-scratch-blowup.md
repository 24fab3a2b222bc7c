# A list of topics filled the scratch disk

**Found by:** An independent test of the limits.

**How it showed:** An unsorted source of 55 MB took over 512 MiB of scratch.

**Cause:** Only top-level views were compacted or counted. Inside a list or a struct they took their whole pages to each of 128 shelves.

**Fix:** One pair of functions weighs and compacts arrays at any depth, for the reader, the writer and the operators.

**Test:** `nested_views_take_no_more_of_their_pages_to_disk_than_they_show`. It failed on the code before the fix.

**Cost:** A copy of nested bytes that are kept.
