# A join from a hole erased rows that had not been checked

**Found by:** A review of the fix for joins with sparse sources.

**How it showed:** Only in a test. A table of 0.2.0 was unsure, since its import had expired unchecked. A join of a sound source
and one with a hole then erased its rows in that hole.

**Cause:** Where a target was unsure, only a hole in all of a run's sources counted.

**Fix:** Where its files were never seen, a hole in one source counts, unless the table was made from that source's same files.

**Test:** `a_join_whose_files_are_gone_is_made_again_from_sound_ones_and_not_from_a_hole`.

**Cost:** If a sparse source of such a join has been exported anew, the rerun is refused until `import --blocks` vouches for it.
