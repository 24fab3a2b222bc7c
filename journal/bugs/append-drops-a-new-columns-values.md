# An append dropped a new column's values

**Found by:** An independent test of earlier leads.

**How it showed:** Files that repeated the source's blocks with a new column were accepted, and the column was null there.

**Cause:** The overlap was compared only in the source's columns.

**Fix:** Further columns are compared too, as null in the source. The refusal offers `--from-block`, or a whole import.

**Test:** `an_overlap_with_a_further_column_is_refused_and_its_hint_takes_the_values`.

**Cost:** A daily job stops once when its overlap gains a column.
