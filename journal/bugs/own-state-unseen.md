# State in a cached object reached the next bundle

**Found by:** An independent test of Python functions.

**How it showed:** A function changed a generator or an array that its cached helper had made. Each bundle saw what the
last one left.

**Cause:** A process was reused unless a checksum showed a change, and the checksum did not look into such results.

**Fix:** Every task gets a new process and a new folder, and the detector of state is gone.

**Test:** `a_function_gets_one_pass_in_order_and_starts_each_bundle_afresh`.

**Cost:** 0.3 to 0.6 s for each bundle, and the time that the file takes to load. See [the decision](../python-cuts.md).
