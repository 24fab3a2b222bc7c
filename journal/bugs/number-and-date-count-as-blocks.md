# A chain's number and a day counted as blocks

Found by an independent test of imports. `logs_1_20240131.parquet` covered 20 million blocks, and a run emptied bundles
that it lacked.

**Cause.** Any two numbers at the end of a name were a range, a form that the docs never listed.

**Fix.** Only the documented forms count. A pair needs Substreams' ten digits.

**Test.** `patches_holes_and_dates_erase_nothing` and `dates_and_shard_numbers_give_none`. On 0.2.0 it already fails at
an earlier case than this one.

**Cost.** A file such as `logs_0_999.parquet` is judged by its rows, and covers nothing if it is empty.
