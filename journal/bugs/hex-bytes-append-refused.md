# An append of hex text to a column of nulls was refused

Found by an independent test of imports. `topic3` was null in the first files, and hex text in a later one.

**Cause.** The column had been recorded as binary, and the two types did not merge.

**Fix.** The column becomes text if no kept file has bytes in it.

**Test.** `hex_text_is_found_whatever_the_statistics_say`. On 0.2.0 it already fails at an earlier case than this one.

**Cost.** That append reads the kept files' footers, and this column.
