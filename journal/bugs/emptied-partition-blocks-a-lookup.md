# An emptied partition blocked a lookup

**Found by:** An independent review of this release's fixes.

**How it showed:** A new export was refused once a partition's rows had moved to another, with new prices.

**Cause:** Those rows were sought whole.

**Fix:** If that fails, they are sought by the columns that kept their values in the partitions that stay, provided that those
tell all rows apart.

**Tried first:** To leave out each column that had lost any value. An independent review then hid a lost file behind row numbers, so it takes most values.

**Test:** `the_rows_of_a_lookups_partition_may_move_to_another_while_their_prices_change`.

**Cost:** One pass for each column, where the import would have been refused.
