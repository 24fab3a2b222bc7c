# A refresh went back to old packages

**Found by:** An independent test of functions.

**How it showed:** A file was run again on the last blocks with a fixed package. New blocks got the old one.

**Cause:** Two runs of one text were no rivals, whatever they had pinned.

**Fix:** A Python run's digest has a third hash, of its packages and `SOURCE`. A run with one and a run without are compared by their whole locks, which may ask for a needless `--using`.

**Test:** `a_python_file_that_has_pinned_something_else_is_another_function`.
