# An append passed over another contract's file

**Found by:** An independent test of refresh.

**How it showed:** After a reorg from one contract's folder, an append of the other's exited 0, said nothing, and added none of its retracted rows.

**Cause:** Any file of the same blocks counted as taking a retracted one's place.

**Fix:** A retraction records which files were no shard or partition, and the censuses before it. An append passes over any other only if block hashes show it to be orphaned. It names each file that it leaves out.

**Tests:** `an_append_passes_over_a_partitions_file_only_if_hashes_show_it_to_be_an_orphan`.

**Cost:** Orphaned shards without hashes must be taken out of a folder that is appended. So must the files of an earlier release's retraction that took several.
