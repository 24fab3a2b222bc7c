# A stopped total lost the rows that had moved, and was not marked

- **Found by:** Independent tests of the cluster, of refresh and of the known issues.
- **How it showed:** After an append, a table of each key's latest row failed in its new bundle. It had half its keys, and runs read it. An edited function on the new blocks alone gave each key two rows.
- **Cause:** Only the bundles that the table had were compared, and only within one function.
- **Fix:** A table whose rows can move is whole only if it has every bundle of each run that it holds, all from the same input. The bundles that stand in the way are stale, so a refresh ends the mark.
- **Tests:** `a_table_is_half_rewritten_while_it_lacks_the_bundle_that_its_rows_moved_to` and `an_edited_function_cannot_double_the_rows_that_have_moved_either`.
- **Cost:** A running sum that stopped is marked too, though its rows stay where they are.
