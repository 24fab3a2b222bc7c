# A follower ignored a corrected file of the same size

**Found by:** An independent test of earlier leads.

**How it showed:** The source kept the old values, without a word.

**Cause:** A local file was known by its name and size.

**Fix:** It is known by its checksums. At a start, name and size still stand for a file over 2,000 blocks back.

**Test:** `a_corrected_file_of_the_same_size_is_not_taken_for_the_old_one`.

**Cost:** Each local file is read once more.
