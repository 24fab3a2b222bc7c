# A second chain hides a missing shard

**Found by:** An independent test of the fixes to imports and tables' history.

**How it showed:** Raw logs of two chains were imported together, and one lacked its last shard. A run replaced a target's
rows with fewer.

**Cause:** Holes in `log_index` are counted by block over all files.

**Fix:** They are counted by chain, which a column or a folder such as `chain=base/` gives. Only a chain's own files count as its
shards, and files with no rows in the probed blocks get a probe of their own.

**Test:** `another_chain_does_not_hide_a_missing_shard`. It fails without the fix.

**Cost:** The probe reads the chain's column too.
