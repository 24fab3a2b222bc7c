# Columns such as `_from` made shards look like copies

Found by an independent test of imports. Two shards with no row in common were refused.

**Cause.** Every column that starts with `_` was left out as a stamp of the extraction.

**Fix.** Only those that loaders are known to add are.

**Test.** `a_restart_a_repeat_or_a_corrected_column_hides_no_copy`. On 0.2.0 it already fails at an earlier case than
this one.

**Cost.** In a table with no key and no ranges in its names, an unknown stamp can hide a copy.
