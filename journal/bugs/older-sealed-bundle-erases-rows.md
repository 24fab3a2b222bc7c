# A bundle that an older release had sealed erased rows

- **Found by:** A review of the fix for holes in older sources.
- **How it showed:** Its commit could arrive before the survey of its source had ended, and then replaced rows where the
  source has a hole.
- **Cause:** Nothing made a commit wait for the survey. A version that only a sealed job still read was never surveyed
  at all.
- **Fix:** Such a commit stays open until the survey is recorded, and the catalog surveys every version that an unclosed
  run reads. A sealed bundle still has the older release's meaning of its SQL, as that run's committed bundles do.
- **Test:** `an_older_run_erases_no_rows_where_its_source_turns_out_to_have_a_hole`. It fails with the fix switched off.
- **Cost:** Those commits wait for the survey.
