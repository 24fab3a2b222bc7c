# A missing authority's file did not halt

- **Found by:** An independent test of the operator's tools.
- **How it showed:** The catalog and scheduler exited 1, and were restarted for ever.
- **Cause:** It was read late, and reported as a plain error.
- **Fix:** It is read with the settings, and halts.
- **Test:** `settings::a_setting_that_cannot_work_halts_the_node`. It was not run without the fix; the script that first
  showed the bug failed before, and passes now.
- **Cost:** None.
