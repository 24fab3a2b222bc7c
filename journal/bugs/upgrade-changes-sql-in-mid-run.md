# An upgrade changed a run's SQL in mid-run

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A run that was half done at the upgrade ended with two meanings of `substr(text, -n)`.
- **Cause:** A run pinned its text, and not the rules that it was accepted under.
- **Fix:** It pins `meaning`. A worker runs an older one only if all its forms are listed as unchanged: integers, whole
  constants against binary columns, decoding, and conversions that keep the sign.
- **Test:** `failures::a_run_of_an_earlier_release_goes_on_only_if_its_sql_means_the_same`, and `meaning::tests`. It
  fails with the fix switched off.
- **Cost:** The list is cautious, so some runs whose rows would be the same fail and must be run again, even if they had
  not begun.
