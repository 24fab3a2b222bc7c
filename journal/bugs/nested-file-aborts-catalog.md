# A deeply nested file aborted the catalog

Found by an independent test of limits. A struct of 5,000 levels overflowed the stack of the command and of the catalog.

**Cause.** The `parquet` crate builds a schema by recursion.

**Fix.** The depth is counted in the footer's bytes first, and limited to 100.

**Test.** `a_file_that_is_nested_too_deeply_is_refused`. It fails on 0.2.0.

**Cost.** Each footer's schema is walked twice.
