# Files that a restore forgot were never collected

- **Found by:** An independent test of the operator's tools.
- **How it showed:** After a restore, the files of later tables, runs and imports stayed for ever.
- **Cause:** Collection keeps whatever the state does not know.
- **Fix:** Accepting a restore records its time. After the retention time, one sweep deletes the files of unknown tables
  and runs, and uploads with an earlier serial.
- **Test:** `lost_files::after_a_restore_a_late_drop_is_refused_and_forgotten_files_are_collected`. It fails with the
  fix switched off, though at its first assertion, about the drop.
- **Cost:** One listing of the whole bucket. No upload is collected between the restore and that sweep.
