# A Python function was not known again once its source gained a column

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** `redo` and `verify`'s repair applied its change twice. So did the hint after two runs of an update that
adds a column.

**Cause:** A run's digest covers its lock, which lists the columns that it reads and its packages' versions.

**Fix:** A Python run's digest has a second part, of the function alone, and two runs have one function if either part is
equal. Replacing the first part would have lost every match with a run of 0.3.0.

**A run of an earlier release** has only the first part. The scheduler still has its text, so for the redo of a Python function it tells the catalog
every digest that this text has had. `a_python_run_of_format_3_is_known_again_under_another_lock` was an expected failure before.

**Test:** `a_function_is_known_again_once_its_source_has_gained_a_column`, which was an expected failure before, and
`a_function_is_known_by_either_hash_of_its_digest`.

**Cost:** A Python run's digest is longer. Its redo reads the list of all runs, and one function for each digest of one part.
