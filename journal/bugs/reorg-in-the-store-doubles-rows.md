# A reorg from files in the store doubled rows

**Found by:** The generated histories of following, where it showed as a later stall.

**How it showed:** `--from-block` took files in the store that overlapped each other, and listed the shared blocks' rows twice.

**Cause:** The command checks copies and missing shards only if it has a local file, and workers do otherwise. But after a cut it told the workers that it had checked, also when no new file was local.

**Fix:** It says so only if it has.

**Tests:** `files_in_the_store_are_checked_for_copies_in_a_reorg_too`.

**Cost:** None.
