# A follower erased the blocks after a re-extracted file

**Found by:** An independent test of feeds.

**How it showed:** A file in the store was written again with the same size. The next one was imported, and then retracted for good.

**Cause:** A file was known by its name and size. The next append lost its recorded hashes, and their absence proved a fork.

**Fix:** A file is known by its ETag, and is imported again with the next. Hashes that were not recorded prove nothing.

**Test:** `a_file_that_is_extracted_again_in_the_store_is_no_reorg`.

**Cost:** None.
