# Iceberg loads handed out keys to the state

- **Found by:** An independent test of the operator's tools.
- **How it showed:** `read_only_store` was replaced by a key that reached the state, and every load gave it out.
- **Cause:** A node only warned of it at start.
- **Fix:** It halts. Where it may go on, it neither gives those keys out nor reads with them.
- **Test:** `anchors::a_state_halts_without_its_tokens_or_if_unasked_it_is_open_to_other_keys`, for workers' keys, which
  take the same path. It fails with the fix switched off.
- **Cost:** None.
