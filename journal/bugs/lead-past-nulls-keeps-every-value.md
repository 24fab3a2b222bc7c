# `lead ... IGNORE NULLS` kept every value of its partition

**Found by:** An independent test of the [fix for its quadratic time](lead-past-nulls-takes-quadratic-time.md), before it was released.

**How it showed:** In a slot of 128 MiB, a partition of 150,000 rows, nine in ten with a value of 80 bytes, failed for memory. 0.8.0 was done with it.

**Cause:** The first pass kept all values that are not null, and charged them to the pool. As a frame, they had been allowed past its share.

**Fix:** It reads the partition's scratch file by itself, ahead of the output, and holds only the values that the next batch gets. So no number of values is too many.

**Test:** `lead_holds_none_of_the_values_that_are_far_ahead`

**Cost:** Each such call reads the scratch file once more.
