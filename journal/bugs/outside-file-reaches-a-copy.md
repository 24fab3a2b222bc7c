# A connection file outside an `up` folder reached its copy

**Found by:** An independent test of the operator's tools.

**How it showed:** A copy that started while the original was stopped took its ports. The original's analysts then wrote into the copy.

**Cause:** The copy has the original's ports and tokens in `up.json`.

**Fix:** `up.json` also says where the folder last ran. If the cluster is still there, this is a copy, and it never takes those
ports. New tokens would not do: a moved or restored folder must keep them, and the copy would still keep the original from its ports.

**Test:** `up::a_copy_of_the_folder_leaves_the_originals_ports_to_it_and_a_moved_one_keeps_them`.

**Cost:** Analysts need new files for a copy. If the original has been moved too, the copy looks like a move to another disk, and
keeps the ports: `a_copy_whose_original_has_been_moved_gets_ports_of_its_own` is expected to fail. The lock file's inode would
tell it from a move on one disk. But a move to another disk is a copy too, and would then cut off every analyst.
