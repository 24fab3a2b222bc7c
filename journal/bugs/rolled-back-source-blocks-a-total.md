# A source that had had a rollback blocked a table that reads it whole

**Found by:** The oracle of refreshes, seed 2000003817.

**How it showed:** The source had lost a join in its last bundle. The table below was blocked for "fewer rows" of the joined import, and no refresh helped.

**Cause:** A fresh bundle that was made without an import counted as lagging behind it. After a rollback, the source no longer answered for that.

**Fix:** Such a bundle is no lag. That fewer bundles of an import are read whole now counts as an edit, which complete imports allow.

**Tests:** `a_source_that_had_a_rollback_may_read_an_import_in_only_some_bundles`.

**Cost:** None is known.
