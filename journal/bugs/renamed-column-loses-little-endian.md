# A renamed column was no longer little-endian

**Found by:** An independent test of lakes and CSV.

**How it showed:** The next import of an Iceberg table read 5 as 5 * 2^248.

**Cause:** The mark was looked up by the new name.

**Fix:** It follows the column through the files that both snapshots have.

**Test:** `a_renamed_column_stays_little_endian`.

**Cost:** None.
