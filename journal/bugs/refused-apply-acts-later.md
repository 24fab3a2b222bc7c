# A refused apply acted later

- **Found by:** An independent test of programs that call the commands.
- **How it showed:** `apply --id` was repeated and exited 2. Then the first try arrived, and rewrote the table.
- **Cause:** Only a run's submit withdrew earlier tries after a refusal. Applies, switches and refreshes each had a copy of the rest of it.
- **Fix:** All four are started by one function. Since the catalog does not know which of those three were accepted, it asks the scheduler after the withdrawal. If the ID is taken, only the scheduler's own comparison may refuse.
- **Test:** `apply::exits::a_refusal_withdraws_the_tries_that_are_on_their_way`, `a_gateways_refusal_of_a_repeat_does_not_deny_what_the_first_try_did`.
- **Cost:** Two more requests after a refusal.
