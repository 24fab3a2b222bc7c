# Another dataset's empty file hid a gap

Found by an independent test of imports. A folder lacked one file of logs, but had an empty file of contracts for that
range. A run emptied the bundle.

**Cause.** Empty files' names counted before anything compared their columns or datasets.

**Fix.** An empty file counts only if its name and columns are like those of the files with rows.

**Test.** `patches_holes_and_dates_erase_nothing`. On 0.2.0 it already fails at an earlier case than this one.

**Cost.** None.
