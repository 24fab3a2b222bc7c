# The stand-in store ends its process when it cannot open a folder

**Found by:** CI. `neither_a_checkpoint_nor_the_next_task_waits_for_uploads` ended once with exit code 1 and no message.

**How it showed:** That test ends while an upload is under way. The store runs inside the test's process, so any such test could end so.

**Cause:** After a rename, a write opened its folder again to sync it, and took any failure for a failed sync, which ends the process.
Its path led through a descriptor that the server owned. A write that outlived the server found it closed. A store that was out of
descriptors would have ended in the same way.

**Fix:** A bucket keeps its 16 folders open, and syncs through those descriptors.

**Test:** `a_write_that_has_begun_ends_without_opening_anything`. Without the fix it ends with exit code 1 and no message.

**Cost:** 16 descriptors for each bucket.
