# A join was refused after a table between moved to a longer export

**Found by:** The oracle, at its kept seed 52084979.

**How it showed:** A table joined one export to a copy of another, of the same dataset. Once the copy had moved to a third, a rerun failed
with "nothing vouches", and changed nothing.

**Cause:** The third was vouched for, so it was not compared with the one that it replaced. That counted as differing. It was then taken to stand
for the export that stays, whose sums it had, and the dropped one seemed to have no successor.

**Fix:** A vouched export with a dropped one's columns ranks with those that have its values.

**Tried:** To rank every vouched export so. Another dataset with equal counts then stood for the dropped one, and seed 80013740 lost rows.

**Test:** The oracle's `an_edit_may_move_to_a_longer_export_beside_one_that_was_longer_already`.

**Cost:** None.
