# A follower stalled after files that landed out of order

**Found by:** The generated histories of following: five of 150.

**How it showed:** It waited or exited 2 for good, or its hint was refused.

**Cause:** There were five. A new fork's later file had been appended to the old fork, and the import took its hash to cover the orphans. One partition's file was presumed an orphan, though another's shared its hash. A hint repeated an earlier reorg without `--replace`. Two shards' hints named different blocks. And [rows had been doubled](reorg-in-the-store-doubles-rows.md).

**Fix:** In the first case the follower [waits, with a hint that works](follower-replaces-rows-by-a-short-file.md). A shared hash keeps a file that the source has. The hints have `--replace`, and one block.

**Tests:** Seeds 104, 124, 127, 139 and 163 of `a_followed_source_has_the_true_chain_whatever_its_exporter_does`, which now plays them by default.

**Cost:** None.
