# An outage left an import without block hashes

**Found by:** An independent test of lakes.

**How it showed:** A source's store went down near the end of an import. That exited 0, and a run then replaced one chain's rows with another's.

**Cause:** A file that could not be read counted as having no hashes. And the cluster's own bucket was asked whether the store was down.

**Fix:** An import fails if it cannot read a new file's hashes or digits. For other files, their own bucket is asked.

**Tests:** `only_a_late_count_passes_over_a_file_whose_hashes_it_cannot_read`.

**Cost:** Such an import must be repeated.
