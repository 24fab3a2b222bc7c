# A redo undid a fix that only left out `--per-bundle`

- **Found by:** An independent test of publishes and refreshes.
- **How it showed:** A window was run `--per-bundle`, and then without. A redo of the first replaced the fix, and a table with rows of both was not half rewritten.
- **Cause:** The digest leaves that option out, and the catalog was never told of it.
- **Fix:** A run records whether the option can have a say in its rows. An upgrade takes that from the scheduler's specs. [Without one](unrecorded-per-bundle-counts-as-alike.md), the tables that it read tell.
- **Test:** `one_text_is_two_functions_where_per_bundle_has_a_say`
