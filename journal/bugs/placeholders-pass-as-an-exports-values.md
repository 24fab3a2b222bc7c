# Placeholders passed as corrections, or as filled nulls (partly open)

What this says of imports is replaced by [An import keeps its rows](../import-keeps-its-rows.md).

**Found by:** An independent review of the comparison of exports.

**How it showed:** A table with a `log_index` moved to an unvouched export with zeros for missing values. One that asked `IS NULL` lost
rows to an export with `''` there. So did one that began to filter on a further column, which had a hole of nulls.

**Cause:** Only a null counted as missing, and a column that the old export lacked was not looked at.

**Fix:** The [comparison](../../docs/concepts/imports.md#replacing-rows) knows the usual placeholders, and counts them in the input, where no
arithmetic hides them. Only an export that gains none may correct values. If a further column has a hole, the table must keep its rows and totals.

**Test:** The first three in `imports/incomplete/likeness.rs`. A second review found the cases of `placeholders_count_in_a_fuller_export_and_in_a_further_column`
and `true_values_that_fill_nulls_may_have_a_zero`.

**Cost:** A correction to zero needs `import --blocks`. So does a new filter or a changed total beside a further column that is null in a whole bundle.

**Left:** A placeholder such as 999999: `known_issue_an_unusual_placeholder_beside_a_log_index_is_no_correction`. It has the bytes and commands of
`an_export_with_equal_counts_may_correct_the_values_of_the_same_logs`, so any rule passes both or neither. For the same reason a total still takes no corrected
values: `known_issue_a_growing_total_may_move_to_corrected_values`. A struct or list that holds placeholders is none itself.
