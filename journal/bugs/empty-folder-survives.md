# An empty folder reached the next bundle

**Found by:** An independent test of Python functions.

**How it showed:** A function made a folder, and the next bundle found it.

**Cause:** Only files counted as a change of the working folder.

**Fix:** Every task gets a new process and a new folder, and the detector of state is gone.

**Test:** `a_function_gets_one_pass_in_order_and_starts_each_bundle_afresh`.

**Cost:** 0.3 to 0.6 s for each bundle, and the time that the file takes to load. See [the decision](../python-cuts.md).
