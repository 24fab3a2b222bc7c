# A mended update was applied twice

**Found by:** A review of the table's history.

**How it showed:** An update stopped part way. A function with another text finished it on the blocks that were left,
and was then run on all of them. Every block was changed twice.

**Cause:** Only the stopped run's own digest was refused, and only while it was unfinished was any other.

**Fix:** An update that ran on just what a stopped one left is a part of it. Its function is refused on its own blocks
and on the stopped run's. I first refused the stopped function on the other's blocks too, but that other may be an
unrelated update which got there first. A third text after the update is whole cannot be told from the next update, and
is accepted as one.

**Test:** `a_function_that_has_finished_a_stopped_update_is_applied_to_none_of_its_blocks_again`.

**Cost:** An update whose function has updated the table before reads the records of all of its updates.
