# An upgrade kept a hole inside a file

- **Found by:** A review of the fix for holes inside files, which judged only new imports.
- **How it showed:** 0.1.0 or 0.2.0 had imported a file that lacked some blocks. After the upgrade, a run erased those
  blocks of its target.
- **Cause:** Those releases recorded a file as covering everything from its lowest row to its highest, and nothing
  looked again.
- **Fix:** The catalog reads the block column of such a version once, before its next use, and the holes become unsure.
  They do not become gaps, since runs may have pinned the version. Making every old file unsure without reading it would
  have refused each rerun. A target that was made from the same files is known to have no rows there, so a rerun into it
  passes. A run that was accepted before the upgrade fails the bundles that would lose rows.
- **Test:** `a_hole_that_an_earlier_release_took_for_covered_is_unsure_also_after_a_restore`, which stands in for the
  older release by taking the new record away, and
  `an_older_run_erases_no_rows_where_its_source_turns_out_to_have_a_hole`. A script on both real releases lost the rows
  before the fix, and passes now.
- **Cost:** The first use of a large source without ranges in its names waits for that read. What `--blocks` or the name
  of an uploaded file had vouched for was not recorded, so a first run into another sparse table can be refused until
  the source is imported again.
