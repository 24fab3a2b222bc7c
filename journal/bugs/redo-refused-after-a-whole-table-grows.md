# A redo was refused once a table that is read whole had grown

- **Found by:** An independent review of redos.
- **How it showed:** One Python file had made a table of prices, and another from a join to it. After an append to the prices, the second one's redo was refused as applying it twice.
- **Cause:** The new bundles counted as a new change. Two earlier tries widened a run to all blocks before they traced it, which cancelled real changes or invented some.
- **Fix:** Runs are traced in their own blocks. Only then is the growth of a table that already had the change left out, where no bundled source has it.
- **Test:** `a_redo_passes_though_its_function_has_made_more_of_a_table_that_is_read_whole`, and `a_table_that_is_read_whole_hides_no_change_in_the_blocks_that_it_lacks`.
