# An append before another's reorg kept its orphans

**Found by:** An independent review of the follower, before its release.

**How it showed:** `logs` was appended to on the new fork, and only then did `blocks` take the reorg. Later appends to `logs` passed, and its orphans stayed without a word.

**Cause:** An append compared hashes only around its own first block.

**Fix:** It also compares them after each other import's last 16 reorgs, and is refused with the block to import from. Until that append, a function that reads `logs` alone still gets the orphans. A gap there would not reach the tables that have them already, since nothing of theirs is stale.

**Tests:** `no_append_goes_on_from_orphans_that_another_import_has_retracted_since_the_last_one`, `known_issue_a_table_reads_orphans_that_were_appended_to_before_another_imports_reorg`.

**Cost:** An append reads up to 36 bundles' hashes of each import that has had reorgs, and now none of the others'.
