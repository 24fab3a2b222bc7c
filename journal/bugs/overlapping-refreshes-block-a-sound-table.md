# The later of two refreshes blocked a sound table

**Found by:** An independent test under faults.

**How it showed:** It failed with "has left its bundles stale".

**Cause:** Its run had given way to the other's commits, and the next plan led to the same ID, which counted as stuck.

**Fix:** A run that gave way blocks nothing, and the next has another ID.

**Test:** A script with a slow store, which is not in the project.

**Cost:** None.
