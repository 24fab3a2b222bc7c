# A follower that caught up stopped its joins

**Found by:** An independent test of the follower's changes, before their release.

**How it showed:** A sparse follower lagged while another import took a reorg. It then took the quiet file and the later ones in one import. Its joins waited for a "next file" that it had already imported.

**Cause:** An import ended only the doubts in blocks that the source had before it.

**Fix:** It ends those before its own last file too, as two imports would have.

**Tests:** `a_follower_that_catches_up_in_one_import_does_not_stop_its_joins`.

**Cost:** None. Files without rows are not listed, so a batch that ends with only such files still waits for one more.
