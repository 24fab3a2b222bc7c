# A pruned import passed over a new chain

**Found by:** The developer of the checks on pruning, by reading them.

**How it showed:** An append had later files of the import's chain, and the first files of another, which only `chain_id` named. Those ended before `--keep-from`, and were left out with exit 0.

**Cause:** Only folders' names were compared.

**Fix:** The chain column of such files is read. One that has no chain of the remaining files is refused.

**Tests:** `a_new_chain_that_only_a_column_names_is_not_taken_for_pruned_files`.

**Cost:** An import that is given pruned files reads that column of each.
