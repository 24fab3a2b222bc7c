# A slot was killed while its next task waited for the store

- **Found by:** The run on 800 slots, where two slots ended as `Stopped` with no fault of their own.
- **How it showed:** The slot's uploads and loaded functions were lost, and their bundles computed again. No row was wrong.
- **Cause:** After revoking a running task, as when its backup wins, a worker gave the slot's next task one second to start. It took a later start for a function that was still in its call.
  But a task also reads filters, memos and lookups before it starts, and a busy store makes that take longer. The run's logs do not say which rule killed those two slots, so this is by reading.
- **Wrong guess:** The five seconds that a slot has to stop. It ends a revoked attempt at once, on a thread of its own.
- **Fix:** The slot says while it is still in such a call, and the worker kills it only on that word.
- **Test:** `a_slot_is_not_killed_while_the_task_after_a_revoked_one_waits_for_the_store`, and `a_slot_says_that_it_is_still_in_the_call_of_a_revoked_task`.
