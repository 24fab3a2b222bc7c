# A Python function was not known again once its source gained a column

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** `redo` and `verify`'s repair applied its change twice. So did the hint after two runs of an update that
adds a column.

**Cause:** A run's digest covers its lock, which lists the columns that it reads and its packages' versions.

**Fix:** A Python run's digest has a second part, of the function alone, and two runs have one function if either part is
equal. Replacing the first part would have lost every match with a run of 0.3.0.

**What is left:** A run of an earlier release has only the first part. So it is not known again once its source has gained a
column, or at all if 0.2.0 or earlier made it.
`known_issue_a_python_run_of_format_3_is_known_again_under_another_lock` shows it.

**Test:** `a_function_is_known_again_once_its_source_has_gained_a_column`, which was an expected failure before, and
`a_function_is_known_by_either_hash_of_its_digest`.

**Cost:** A Python run's digest is longer. One file that is used in two steps is now always one function, so its redo [can be
refused](sound-redos-and-publishes-are-refused.md).
