# A takeover kept a cancelled refresh at work

- **Found by:** An independent test of the journal's claims.
- **How it showed:** The scheduler was killed as one refresh handed over to another, or was cancelled. Both were then shown as cancelled, and their work still rewrote a table.
- **Cause:** Each step changed two records in two writes.
- **Fix:** Both records go in one write.
- **Test:** `refresh::beside::a_handover_and_a_cancel_each_change_both_refreshes_in_one_write`.
- **Cost:** None.
