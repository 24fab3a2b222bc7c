# The client's long query raised `OSError`

**Found by:** An independent test of the Python client.

**How it showed:** A query with 3,200 addresses raised `Argument list too long`.

**Cause:** The SQL was one argument, which Linux limits to 128 KiB.

**Fix:** It goes by standard input, and any failure to start the command is a `rebundle.Error`.

**Test:** `a_query_may_be_longer_than_an_argument`.

**Cost:** None.
