# An emptied scratch file lost rows

**Found by:** An independent test of operations.

**How it showed:** A spilled file was truncated before it was read back. The run ended `done`, and its bundle lacked
rows.

**Cause:** The end of the file counted as the end of the rows.

**Fix:** A reader follows the list of frames in memory, and not the file. A short read is `InvalidData`, since Arrow
takes `UnexpectedEof` for the end of a stream. See [the flipped bit](scratch-damage-is-committed.md).

**Test:** `a_spill_that_is_changed_or_cut_fails_the_query` and `input_that_changed_on_disk_is_a_fault`. Both failed with
the checks switched off.

**Cost:** None beyond that fix.
