# A follower left its source on a deleted file

**Found by:** The generated histories of following.

**How it showed:** A file in the store was deleted, and written with the same bytes under another name. The source could no longer be read.

**Cause:** The follower took the new file for one that the source had.

**Fix:** A file counts as imported by its bytes only while the source's own is an upload, or is still in the folder.

**Tests:** Seed 482 of `a_followed_source_has_the_true_chain_whatever_its_exporter_does`.

**Cost:** None.
