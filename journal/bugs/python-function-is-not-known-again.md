# A Python function is not known again once its source gains a column (open)

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** `redo` and `verify`'s repair applied its change twice. So did the hint after two runs of an update that
adds a column. A run of 0.1.0 or 0.2.0 is not known again either.

**Cause:** A run's digest covers its lock, which lists the columns that it reads and its packages' versions.

**Fix:** None yet. Whether two runs have one function should go by a second digest, of the text alone, and by the first where
a stored run lacks it. Changing the one digest would lose the refusal to repeat an update of 0.3.0.

**Test:** `a_function_is_known_again_once_its_source_has_gained_a_column`, expected to fail.

**Cost:** None.
