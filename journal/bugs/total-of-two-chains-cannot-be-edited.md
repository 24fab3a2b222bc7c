# A total of two chains could not be edited

- **Found by:** An independent test of imports.
- **How it showed:** Each edit of a total without blocks over a union of two chains asked for `--allow-other-chain`.
- **Cause:** Any two tables that were read whole counted as blended.
- **Fix:** Two whose rows never meet in the total's plan do not. A first try missed the meetings in a scalar subquery, and in a join that the optimiser drops, which let a total change its chain.
- **Test:** `a_total_may_gain_an_arm_of_a_union`.
