# A sound table stays unsure if its files are lost

**Found by:** An independent test of the fixes to upgrades.

**How it showed:** 0.2.0 made a table from raw files, which were then deleted. A run from it is refused into a table that has rows
from other files.

**Cause:** 0.2.0 did not look for holes inside files, and nobody can now.

**Fix:** None. The table's own rows do not tell a hole from a stretch that its function filtered out, and trusting it would erase
rows where there was one. [Updates and reruns](sound-older-table-cannot-be-updated.md) go through. For the rest, the refusal says
to write a new table and publish it.

**Test:** `an_older_table_with_a_hole_erases_nothing_whatever_is_left_of_its_sources` has the same records, and requires the refusal.

**Cost:** None.
