# A rename and a compaction lost `--little-endian`

**Found by:** An independent test of the fixes of lakes.

**How it showed:** 5 read as 5 * 2^248.

**Cause:** A mark followed a rename only through files that both versions had.

**Fix:** A marked column records its table's UUID and its field ID, or Delta's physical name. An import of 0.6.0 has neither, and is still followed by its files.

**Test:** `a_renamed_column_stays_little_endian`

**Cost:** None.
