# A DuckDB database outlived its file

**Found by:** An independent test of Python functions.

**How it showed:** The file was deleted between bundles, but its rows stayed.

**Cause:** The function was reset inside its process, where DuckDB reuses a database by its path.

**Fix:** Every task gets a new process and a new folder, and the detector of state is gone.

**Test:** `a_function_gets_one_pass_in_order_and_starts_each_bundle_afresh`.

**Cost:** 0.3 to 0.6 s for each bundle, and the time that the file takes to load. See [the decision](../python-cuts.md).
