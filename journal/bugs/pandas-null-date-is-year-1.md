# A missing date became the year 1

**Found by:** An independent test of Python functions.

**How it showed:** `NaT` among dates was stored as 0001-01-01.

**Cause:** The runner hid pandas from pyarrow's first look, and its C++ side looks only once.

**Fix:** pandas is not hidden.

**Test:** `pyarrow_knows_the_nulls_of_pandas_however_late_it_is_imported`.

**Cost:** Where pandas is installed, pyarrow imports it in each process that gives it a Python value.
