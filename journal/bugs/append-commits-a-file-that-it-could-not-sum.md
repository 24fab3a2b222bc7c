# An append committed a file that it could not sum

**Found by:** An independent test of earlier leads.

**How it showed:** A file in the store was overwritten during its append. The source could not be read, and every later import was refused.

**Cause:** A file that could not be summed only left its bundle without sums.

**Fix:** If it is new, and no longer gives even its blocks, the import fails, and can be repeated.

**Test:** `a_new_file_that_has_changed_before_its_sums_is_refused`.

**Cost:** One more read, only of such a file.
