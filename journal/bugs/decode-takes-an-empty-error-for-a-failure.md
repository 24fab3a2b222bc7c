# `decode` took an empty error for a failure

Found by an independent test of the clients.

**How it showed.** With traces from a column without nulls, every call had `call_success` false and no outputs.

**Cause.** The models tested `error IS NULL`.

**Fix.** They test `nullif(error, '')`.

**Test.** `a_call_that_a_callers_revert_undoes_is_no_success_and_a_solidity_function_has_its_outputs`, which now has those spellings too.

**Cost.** None.
