# Revisions of runs and users went back in a restore

- **Found by:** A review of what the first fixes for restores had left open.
- **How it showed:** After a restore, a late `cancel`, `resume`, `user add` or `user revoke` could act again.
- **Cause:** Only tables' revisions moved to a new range.
- **Fix:** All three do. A scheduler takes the range from its epoch.
- **Test:** `lost_files::after_a_restore_no_revision_of_a_run_or_of_the_users_is_given_out_again`. It failed before the
  fix.
- **Cost:** After a restore, a new run's revision does not start at 0.
