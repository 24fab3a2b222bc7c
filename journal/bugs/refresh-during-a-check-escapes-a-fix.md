# A refresh during a submit's check escaped the fix, or failed it

- **Found by:** An independent test of the core, with followers in its load. Release 0.8.0 has both.
- **How it showed:** An append and a refresh came while a slow Python file was being checked. The fix exited 0, and the new bundles kept the broken function until the next refresh.
  If the fix added a source which then grew, it failed for good in the last bundle, and left its table half rewritten.
- **Cause:** Such a refresh is beside no run, since the run is not open yet. The open looked only at the bundles that the check had chosen.
  And the commit took every refresh with a later place in the order for one that may have read later input, though a place is reserved before the check begins.
- **Fix:** If a source has moved, and a refresh has made any bundle that the run asks for since its check began, the run is checked again, while refreshes leave its table alone.
  So no refresh from before the open has later input. The run records the last place that had been given out by then, and its commits doubt only later ones.
- **Rejected:** Ceding those bundles, as beside a rerun. That needs their records to be rewritten at the open, and a second way to be beside a run.
- **Test:** `a_fix_takes_the_bundles_that_a_refresh_has_added_during_its_check`, and `a_fix_with_a_new_source_outlasts_a_refresh_during_its_check_and_that_sources_appends`.
- **Cost:** A second check in those cases.
