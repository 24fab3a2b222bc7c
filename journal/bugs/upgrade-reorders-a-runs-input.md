# An upgrade reordered the input of a half-finished run

- **Found by:** A review of the fix for files that were read out of order. No release had it.
- **How it showed:** A run that 0.2.0 had left part way through a bundle lost some rows and doubled others, if its
  source was a target with files that begin in one block and another submit read that version first. In a trial with
  the real 0.2.0, 171,858 of 1,500,000 rows were lost.
- **Cause:** Such files had been ordered by key, and are now ordered as they were written. The spans that the run had
  recorded were positions in the old order.
- **Fix:** Such a run [drops its partial results](../meaning-changes.md).
- **Test:** `a_run_whose_rows_are_the_same_goes_on_without_its_partial_results`.
