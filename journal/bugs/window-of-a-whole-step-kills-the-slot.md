# A window's text for each row killed the slot

**Found by:** An independent test of the data path.

**How it showed:** `string_agg(...) OVER (PARTITION BY block_number)` over blocks of 300 rows killed every slot.

**Cause:** The values of all of a step's partitions were built before any was charged.

**Fix:** They are charged partition by partition, so the call falls back to shorter batches. Charging alone did not help at first,
since a kernel built them all at once.

**Test:** `a_window_that_gives_each_row_a_text_of_its_partition_fits`.

**Cost:** None.

**Regression:** An independent test found that the first fix failed `max(input) OVER` of one long text, whose views it took for copies.
Views are now charged by their buffers, and the frugal try is not charged. Test: `a_window_shares_one_long_value_among_its_rows`.
