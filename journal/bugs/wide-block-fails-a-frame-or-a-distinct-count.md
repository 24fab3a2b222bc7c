# A wide block failed a frame to its end, or a distinct count

**Found by:** A trial of twelve functions on one block of 150 to 200 MB, in a slot of 256 MiB.

**How it showed:** The bundle failed for want of memory.

**Cause:** A frame that ends at `UNBOUNDED FOLLOWING` held every column of its partition. A distinct count beside another one, or
beside `avg`, held all values of its group.

**Fix:** The frame holds only its own columns, and the others go to scratch. In a second try, up to four distinct counts of text,
bytes or integers sort their rows, and count the first of each value.

**Test:** `a_frame_to_the_end_of_a_long_partition_holds_only_its_own_columns`, `distinct_counts_of_one_group_spill`

**Cost:** A second try sorts once more for each such count.
