# A rollback or a publish put a damaged file in place of sound rows

- **Found by:** A review of the fix for reruns that kept damaged files.
- **How it showed:** A bit flipped on the store's disk. The rollback or publish succeeded, and the bundle could no
  longer be read.
- **Cause:** Both only looked files up, and the size and ETag were unchanged.
- **Fix:** The catalog reads each file that a rollback puts back, and each file of a table that replaces another. The
  bundle fails and keeps its rows, or the publish is refused.
- **Test:** `a_file_that_was_damaged_on_the_stores_disk_is_neither_put_back_nor_published`.
  Seen to fail without the fix.
- **Cost:** Those bytes cross the catalog, 32 files at a time for rollbacks and 16 for a publish. For a large table both
  now take minutes or hours, not seconds. That has not been measured.
