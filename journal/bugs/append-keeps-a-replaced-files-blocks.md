# An append kept the blocks of a file that it replaced

Found by an independent test of imports. A file in the store was overwritten by one with more rows of fewer blocks.
After `--append`, a run emptied the other bundles.

**Cause.** Lost rows were summed over the old file's whole range, and its coverage was kept.

**Fix.** The first and last blocks of an overwritten file must still have rows, beside its count.

**Test.** `new_rows_make_up_for_no_lost_ones`. On 0.2.0 it already fails at an earlier case than this one.

**Cost.** An overwritten file cannot be read, so rows that moved between its ends are still only counted together.
