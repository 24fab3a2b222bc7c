# A passing 404 left a table's location stale

- **Found by:** An independent test of the store.
- **How it showed:** The store denied `version-hint.text` for a moment. After `table`, the location gave old rows.
- **Cause:** One 404 was taken for a table with no metadata, so its history began again at generation 1.
- **Fix:** The newest generation is read from a listing, and the hint is only a short cut.
- **Test:** `store_policy::cut_off::table_gives_a_location_with_every_commit_whatever_became_of_its_hint`. It was not
  run without the fix. The first script passes.
- **Cost:** Two listings for each new generation.
