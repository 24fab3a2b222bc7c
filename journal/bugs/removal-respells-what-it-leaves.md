# `array_remove_n` changed the spelling of the items that it left

**Found by:** An independent test of SQL.

**How it showed:** With three spellings of one address in a list and a count of 1, the other two came out in the sought spelling. So did
those of `array_replace_n`.

**Cause:** 0.4.0 respells the list's matches so that DataFusion finds them, and respelt all.

**Fix:** Only as many are respelt as are taken.

**Test:** New cases in `every_spelling_of_an_item_is_taken_out_of_a_list`.

**Cost:** None.
