# `resume_failed` said that nothing had changed

**Found by:** An independent test of the Python client.

**How it showed:** The call raised `Refused` or `Overloaded` after its run had committed rows.

**Cause:** It is several commands, and the refusal of a later one was raised as the call's. The last one also read the file again.

**Fix:** It follows the run by its ID. A refused resume leaves a failed run, and any other refusal an unknown outcome.

**Test:** `a_task_whose_file_is_replaced_after_its_submit_is_not_refused`.

**Cost:** None.
