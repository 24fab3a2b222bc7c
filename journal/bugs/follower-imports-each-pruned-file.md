# A follower imported each pruned file at its start

**Found by:** An independent test of feeds.

**How it showed:** With 1,000 pruned files in the folder, it took minutes to reach the tip.

**Cause:** It did not know `keep_from`.

**Fix:** Files before that block are not offered, nor read if their names show it.

**Test:** `pruned_files_are_not_read_and_hashes_may_be_hex_text_in_bytes`.

**Cost:** None.
