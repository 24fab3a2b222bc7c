# The file of `query --out` had times as integers

**Found by:** An independent test of Python functions.

**How it showed:** So had the client's `query`. An interval failed, and pyarrow could not sort a result with text.

**Cause:** Arrow's types went to the Parquet writer as they were.

**Fix:** They are cast to types that Parquet names, at any depth. An interval is text.

**Test:** `a_query_gives_times_as_times_and_types_that_pyarrow_can_sort`.

**Cost:** None.
