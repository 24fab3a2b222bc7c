# A time of extraction with an unknown name hid a copy

**Found by:** An independent reading of the recorded caveats.

**How it showed:** Two files without a key had the same rows but for `processed_time`. Every row was imported twice.

**Cause:** Stamps were known only by their names.

**Fix:** Such files are compared without any timestamp or date that a file's rows of one block mostly share.

**Test:** `a_time_of_any_name_hides_no_copy_unless_it_tells_a_blocks_rows_apart`.

**Cost:** One more pass over each such column, where files without a key overlap.

**Left:** A stamp in text or an integer, or one that differs for each row, is still known only by its name. Its values are like any data's.
