# A grown CSV doubled keys under another name

**Found by:** A lead from an independent test, reproduced here.

**How it showed:** An append took a file's old rows again, with a new column. It did so too under the old name, if another file of
that name had the column.

**Cause:** Only namesakes were compared, and only without the columns that all of them lacked.

**Fix:** Each earlier file is compared by its own columns. Under another name, the new files must have all of its rows to be
refused.

**Test:** `a_grown_file_is_known_under_any_name_and_beside_one_that_has_its_column`

**Cost:** An append to a lookup reads each earlier footer, and the new rows again for each set of columns that earlier files have.
