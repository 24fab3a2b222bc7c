# A follower exited at a second reorg without rows

**Found by:** The generated histories of following.

**How it showed:** A reorg took all rows from a block at which an earlier one had begun, and the follower exited 2.

**Cause:** An import without rows looks like a repeated job.

**Fix:** A follower's is not judged so. It has chosen its files for the source's present version.

**Tests:** Seed 620 of `a_followed_source_has_the_true_chain_whatever_its_exporter_does`.

**Cost:** None.
