# A repair ran a newer package

**Found by:** An independent test of the operator's tools.

**How it showed:** A lost file was repaired as `verify` said, after a release of the function's package. That bundle
then differed from the rest.

**Cause:** A redo was checked as a new function, and resolved its dependencies again.

**Fix:** The check gets the earlier run's lock, and keeps its packages or refuses.

**Test:** `a_run_gets_its_pinned_packages_whole_whatever_happens_to_the_node_or_the_index`.

**Cost:** To take newer packages, run the file again.
