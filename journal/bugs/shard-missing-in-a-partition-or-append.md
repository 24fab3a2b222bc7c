# A missing shard was excused in a partition or an append

**Found by:** An independent test of imports.

**How it showed:** Holes were accepted inside `date=` folders, at the start of an append, and where one partition of a manifest was left.

**Cause:** Three exceptions were wider than their reasons. A share of lost logs over a quarter was also always taken for a filter.

**Fix:** DuckDB and BigQuery skip no number in a partition either. An append may start late only where it continues the kept files'
numbers. A manifest counts for all its partitions. A share that is close to the holes' counts however large it is.

**Test:** `a_missing_shard_is_seen_whatever_else_the_names_hold_and_wherever_it_was`, `an_append_of_one_file_is_checked_too` and `a_file_that_a_manifest_lists_must_be_there`.

**Cost:** One partition needs `--allow-missing-shards` if the manifest above it lists others that are gone.
