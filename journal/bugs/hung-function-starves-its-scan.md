# A hung function kept its scan's other runs from every slot

**Found by:** An independent test of callers.

**How it showed:** One analyst's Python hung in four slots. Another's SQL on the same source got none until the task timeout.

**Cause:** Shares were reckoned by scan, so the hung tasks counted for a run that they did not serve.

**Fix:** The runs that none of a scan's long tasks serve have a share of their own.

**Test:** `a_run_whose_tasks_are_stuck_keeps_no_other_from_a_slot_in_its_scan_or_outside`.

**Cost:** A run that joins a scan late takes its share from tasks of over 5 s, where it used to wait for them.
