# A chain in a plain folder hid a missing shard

**Found by:** An independent test of the fixes to imports.

**How it showed:** Raw logs lay in `ethereum/` and `optimism/` with no chain column, and one lacked its last shard. The
import passed, and a run erased rows.

**Cause:** `chain_in` knows only folders such as `chain=base/`, so the other chain's logs filled the holes.

**Fix:** A chain has each index once. Files are grouped into datasets by their folders and the start of their names, and a
dataset fills another's holes only if it has none of its indexes. If indexes repeat within one dataset, as where each
transaction counts its own logs, they tell no chains apart. This is a second pass, which `--allow-duplicates` leaves out.

**Test:** `a_chain_in_a_plain_folder_does_not_hide_a_missing_shard`, which was an expected failure before, and
`indexes_that_repeat_within_a_chain_do_not_split_it`.

**Cost:** The indexes of an export in several folders are probed twice. Two chains still hide each other's losses if no column names them and their files are named alike in one folder. Then only [the run](../censuses.md) is refused:
`a_chain_whose_files_are_named_alike_does_not_hide_a_missing_shard`.
