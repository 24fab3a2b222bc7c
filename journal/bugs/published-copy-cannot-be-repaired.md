# A copy that had replaced its source could not be repaired

**Found by:** A review of the table's history.

**How it showed:** A table was converted and published over its source, and lost a file. The repair that `verify`
printed was refused.

**Cause:** No run could read a table that had lost its name, though it is kept for the retention time.

**Fix:** Such a repair reads the retained original. **Still open** once that has expired.

The lost rows are the copy's function of the original's, and a purge deletes every file of the original. So they can come only
from something that is kept longer, or that is computed again:

| Option | Why not |
|---|---|
| Keep the original while the copy lives | It doubles the table for good, and again with each copy. `catalog.retention` would no longer bound what a replaced table keeps |
| Run the original's functions again, then the copy's | No fix in general: their own sources may have expired or been imported anew, which is when a copy is all that is left. Where they have not, it needs a hidden table for each earlier one. That is a new feature, and was not built |
| Read the copy | It applies the function twice |

So the repair is refused before it changes anything, and a `run` on those blocks makes the rows. To keep an original, move it aside first.

**Test:** `a_copy_is_repaired_from_the_original_that_it_has_replaced`, and
`known_issue_a_copy_is_repaired_after_its_original_has_expired` for the rest.

**Cost:** The original is not purged while a repair reads it.
