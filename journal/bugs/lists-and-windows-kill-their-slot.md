# Lists and windows killed their slot

**Found by:** The list of known issues, and then a sweep of 40 shapes over 0.4 to 5 million rows.

**How it showed:** These got a default slot killed, and no error named them: `array_agg` and `string_agg` over any window of thousands of rows, a group's
`string_agg(DISTINCT ...)` of 120 MB, a running distinct count of 5 million hashes, a moving sum of doubles over a million rows, and any frame to the end of 5 million.

**Cause:** Nothing counted the values that a window gives, the copies that an aggregate makes at its end, or a hash table as it doubles. DataFusion also keeps 64 bytes for
each row's value until the partition's last. And a moving sum kept slices of its frame, each of which held a whole earlier copy of that.

**Fix:** Before each such step the engine asks whether the slot [has room for it](../asking-for-room.md), and otherwise fails with the cause. Frames are evaluated by a loop of ours,
which packs its values as it goes, so the last two shapes now fit. A distinct count beside a `last_value` spills, as it did beside a `first_value`.

**Test:** `a_window_whose_lists_do_not_fit_fails_before_its_slot_is_killed`, `a_group_whose_list_could_not_be_copied_fails_before_its_slot_is_killed`,
`frames_of_a_million_narrow_rows_fit` and `a_distinct_count_beside_a_last_value_spills`

**Cost:** A `string_agg` of 120 MB, which just fitted a default slot, may now be refused. `query` has no limit on a window's distinct values, where it had one of 9 GiB.
