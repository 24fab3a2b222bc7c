# Undone calls were slow to find

- **Found by:** An independent review of the fixes to projects.
- **How it showed:** A decoded function took 21 s on one transaction of 6,000 calls, half of them failed, where 0.8.0 took 0.4 s. No release had this.
- **Cause:** The join ran two regular expressions for each pair of a call and a failed frame.
- **Fix:** Each address is spelt once, before the join, which took 3.7 s.
- **Test:** `apply::decode::a_call_that_a_callers_revert_undoes_is_no_success_and_a_solidity_function_has_its_outputs` checks the rows. None checks the time.
- **Cost:** The join still compares every such pair of one transaction.
