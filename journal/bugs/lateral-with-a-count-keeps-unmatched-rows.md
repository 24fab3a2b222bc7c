# A lateral join with an untied total kept unmatched rows

- **Found by:** An independent test of the faults on DataFusion's tracker.
- **How it showed:** An inner join gave rows of nulls.
- **Cause:** DataFusion takes any total that follows a tie for a tied one.
- **Fix:** Untied totals are hidden from that rule, and shown again after it. Left hidden, they could not be planned.
- **Test:** `a_total_that_is_not_tied_keeps_no_unmatched_row`.
