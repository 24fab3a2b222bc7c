# A follower ended a doubt with a file from before the reorg

**Found by:** An independent test of the follower's changes.

**How it showed:** A sparse follower was one file behind its exporter when another import took a reorg. That file was of the old fork, but it ended the doubt in the quiet blocks before it. A join of those exited 0, though the exporter had yet to write the new fork's rows.

**Cause:** Any file with new blocks counted as the exporter's going on from the reorg.

**Fix:** A file that ends within the old fork ends no doubt of that reorg.

**Tests:** `a_next_file_that_may_be_older_than_the_reorg_ends_no_doubt`.

**Cost:** A lagging follower's joins wait until it has passed the old fork's end. An exporter that saw more of the old fork than the other import did still [must write those rows again](../../docs/concepts/promises.md#assumptions).
