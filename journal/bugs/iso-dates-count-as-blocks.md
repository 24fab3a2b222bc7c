# Dates with dashes counted as blocks

Found by an independent test of imports. `logs_2024-01-01_to_2024-01-31.parquet` covered blocks 1:2025, and a run
emptied a missing month.

**Cause.** The pattern found `01_to_2024` inside the dates.

**Fix.** Both numbers must stand alone, and not between the parts of a date.

**Test.** `patches_holes_and_dates_erase_nothing` and `dates_and_shard_numbers_give_none`. On 0.2.0 it already fails at
an earlier case than this one.

**Cost.** None.
