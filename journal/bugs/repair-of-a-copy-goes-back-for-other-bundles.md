# A copy's repair read a lost file, because its original had changed elsewhere

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** The kept original of a published copy was repaired in one bundle and rewritten in another. The copy's repair read the version before both, and failed.

**Cause:** The version to read was chosen before the catalog knew the repair's blocks, so for all of its run's.

**Fix:** The scheduler names the blocks when it asks for the sources.

**Test:** `a_copy_is_repaired_from_its_repaired_original_though_that_changed_elsewhere`, which was an expected failure before.

**Cost:** None. A run reads one version of a source, so those two bundles cannot be repaired by one command.
