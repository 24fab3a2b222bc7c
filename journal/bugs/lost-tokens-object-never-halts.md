# A state without its tokens never halted

- **Found by:** An independent test of the operator's tools.
- **How it showed:** After an interrupted restore, nodes were ready, and told every request that the store was down.
- **Cause:** Nothing read the tokens at start, and a 404 counted as an outage.
- **Fix:** A node reads them at start, and halts if they are missing or damaged.
- **Test:** `anchors::a_state_halts_without_its_tokens_or_if_unasked_it_is_open_to_other_keys`. That assertion was not
  run without the fix, and the first script no longer finds the object that it deletes.
- **Cost:** One more read at start.
