# A run with no record of `--per-bundle` was like any of its text

- **Found by:** A review of the fix of that option.
- **How it showed:** A redo of a run by bundles replaced a newer run of the same text across bundles, if that had no record of its options.
- **Cause:** Unknown counted as equal. Specs never expire, so only runs of 0.1.0, and those whose scheduler's state was lost, have no record.
- **Fix:** The catalog's own records show it: the two differ if one reads a table whole that the other only bundled.
- **Test:** `a_redo_spares_a_run_across_bundles_though_that_has_no_record_of_its_options`.
