# Values in other rows, and other stamps, passed as the same export

What this says of imports is replaced by [An import keeps its rows](../import-keeps-its-rows.md).

**Found by:** An independent review of the promises.

**How it showed:** An edit moved a table to an unvouched export, and it lost the rows of 200 blocks. In one export, an amount had changed places with a null in its block.
In another, the `updated_at` that the function filtered on was lower.

**Cause:** Each column was summed alone, and all values of a stamp had one hash.

**Fix:** A census also sums each value with its row's key. Where those sums differ, workers sum whole rows of the columns that are read.
A role records which columns chose rows, and a stamp counts like any column unless only its own copies rest on it.

**Test:** `the_same_values_are_in_the_same_rows` and `a_stamp_may_differ_only_if_nothing_else_rests_on_it`.

**Cost:** A census takes about 30 more bytes for each column. Python that reads a stamp, even unchanged, or a total that mixes one with other columns or has it under a `DISTINCT *`, needs `import --blocks` to
move to another extraction.

**Left:** Values that change places among rows with one key, such as a batch's transfers, are not noticed. A value that is computed from a stamp alone counts as its copy.
Both have a `known_issue` in `imports/incomplete/likeness.rs`.
