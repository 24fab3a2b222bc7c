# A lost version hint ruined an Iceberg table

- **Found by:** An independent test of the core.
- **How it showed:** `version-hint.text` was lost, or a kill cut its overwrite off. The table's metadata never came
  right again.
- **Cause:** As for [a passing 404](passing-404-leaves-stale-location.md).
- **Fix:** The catalog writes a new generation and hint whenever the hint does not name the newest one that is listed.
  It looks at each takeover, collection, load and `table`.
- **Test:** `store_policy::cut_off::table_gives_a_location_with_every_commit_whatever_became_of_its_hint`. It was not
  run without the fix. Eight kills in the hint's PUT on MinIO destroyed it once, and the next catalog mended it.
- **Cost:** Until a catalog has looked, a reader by location gets an error. While MinIO still lists the destroyed hint,
  mending it takes a minute.
