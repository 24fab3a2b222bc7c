# A copy of bare hex had no kind

- **Found by:** An independent test of upgrades.
- **How it showed:** A new run read hex `12` as twelve, in a table that 0.6.0 had copied from an import.
- **Cause:** The upgrade read only imports again. A target also lost the kind once some bundle had another.
- **Fix:** The upgrade reads targets too, and notes the kind in their runs, so that it outlasts an undo. A column is `bare_hex` while any bundle's is.
- **Tests:** `an_older_target_is_read_for_bare_hex_and_keeps_that_kind_with_its_rows`, `a_column_is_bare_hex_while_any_of_its_rows_are`.
- **Cost:** The upgrade reads targets' columns of hex digits whole, once.
- **What is left:** No run waits for that reading, which can take long. It covers only present rows, so it misses bare hex that an undo brings back later.
  Neither has had a fix tried.
