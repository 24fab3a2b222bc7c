# A node that halted on a backup raised its format

**Found by:** A trial of the way back to 0.3.0.

**How it showed:** The backup was restored, and the new release was started on it by mistake and halted. 0.3.0 then refused
that state, which had to be restored once more.

**Cause:** Before it halts, a node makes an empty write to see that it is not merely deposed. Every write had the newest format.

**Fix:** The format rises with the first write that changes a record.

**Test:** `the_format_is_raised_by_the_first_change_and_not_by_a_node_that_only_halts`.

**Cost:** None.
