# A late drop acted again after a restore

- **Found by:** An independent test of the operator's tools.
- **How it showed:** The state was restored to get a table back, and a late copy of the `drop` dropped it again.
- **Cause:** Revisions went back with the state.
- **Fix:** Accepting a restore moves tables' revisions into a new range, and all below it are refused.
- **Test:** `lost_files::after_a_restore_a_late_drop_is_refused_and_forgotten_files_are_collected`. It fails with the
  fix switched off.
- **Cost:** Revisions are large numbers afterwards.
