# A repair could not find a renamed source

**Found by:** An independent test of the operator's tools.

**How it showed:** Two tables were rebuilt, one from the other, and both published. The printed repair was always
refused.

**Cause:** Sources were looked up by their old names.

**Fix:** A redo's sources are found by the IDs that its run recorded, and pinned under the names in its text.

**Test:** `a_redo_finds_its_tables_under_the_names_that_they_have_now`. It failed on the earlier logic.

**Cost:** None.
