# An interval lost its months

Found by an independent test of the clients. DuckDB wrote an `INTERVAL` of one year, and a lock of that length ended on
the day that it began.

**Cause.** The `parquet` crate reads an interval as days and milliseconds, and drops its first four bytes.

**Fix.** The reader looks at those bytes, and refuses a page that has months. That crate cannot read all three parts, and
no target can store an interval.

**Test.** `an_interval_does_not_lose_its_months`. Seen to fail without the fix.

**Cost.** Such a column must be written as integers. Only plain and dictionary pages are checked, as DuckDB writes them.
