# A tie by text below a join was refused

- **Found by:** An independent test of the faults on DataFusion's tracker.
- **How it showed:** "There is no column `x.__hex_0`".
- **Cause:** Only tied columns with a shared name were passed up to the join.
- **Fix:** All are.
- **Test:** `any_tie_may_lie_below_a_join`.
