# A half-emptied installation gave other rows

**Found by:** An independent test of the operator's tools.

**How it showed:** A cleaner deleted a package's data file, and the run was done with other values.

**Cause:** An installation counted as whole if its folder existed.

**Fix:** It has an inventory, which is compared after each load. A damaged one is installed again, past `uv`'s own cache
if that lacks files too.

**Test:** `a_run_gets_its_pinned_packages_whole_whatever_happens_to_the_node_or_the_index`.

**Cost:** One walk of the installation for each task.
