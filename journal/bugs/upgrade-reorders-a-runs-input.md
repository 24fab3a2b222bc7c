# An upgrade reordered the input of a half-finished run

- **Found by:** A review of the fix for files that were read out of order. No release had it.
- **How it showed:** A run that 0.2.0 had left part way through a bundle lost some rows and doubled others, if its
  source was a target with files that begin in one block and another submit read that version first. In a trial with
  the real 0.2.0, 171,858 of 1,500,000 rows were lost.
- **Cause:** Such files had been ordered by key, and are now ordered as they were written. The spans that the run had
  recorded were positions in the old order.
- **Fix:** A run of an earlier release keeps the old order, and shares no scan with a newer run.
- **Test:** `a_run_of_an_older_release_keeps_its_order_of_files_and_shares_no_scan_in_another`. The trial now gives
  exact rows.
- **Cost:** Those runs read their input apart from newer ones.
