# A computed total of a hot block killed the slot

**Found by:** An independent test of the data path.

**How it showed:** `max(md5(data))` over a block of 360 MB killed every slot, though `max(data)` passed.

**Cause:** A batch that is read back from scratch is one buffer, so its block column kept all of `data` alive, uncounted. The
first guess, that the argument was computed at once, was wrong.

**Fix:** Narrow columns are copied out as they are read back.

**Test:** `a_total_computes_its_arguments_for_a_part_of_a_hot_block_at_a_time`.

**Cost:** One more copy of input that has spilled.
