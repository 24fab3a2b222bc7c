# An import of a wide range exhausted the catalog

**Found by:** An independent stress test.

**How it showed:** `import --blocks 0:999999999999` made the catalog grow until it was killed.

**Cause:** It builds a census for each covered bundle, and only bundles with rows had a limit.

**Fix:** The catalog refuses an import of more bundles than a run may have, before any work. Below that limit the work still grows with the range: a million bundles take about 600 MB. One census for each stretch of empty bundles would end that.

**Test:** `an_import_of_more_bundles_than_a_run_may_have_is_refused`. It was not run on the old code, whose memory it would exhaust.

**Cost:** A wider source is imported in parts, with `--append`.
