# An interrupted command destroyed every token

- **Found by:** An independent test of the store.
- **How it showed:** `token new` was killed while MinIO stored `tokens.json`. After a restart the nodes accepted nobody.
- **Cause:** The only copy was overwritten, and MinIO undoes an overwrite that is cut off by deleting both versions.
- **Fix:** The tokens are a register of numbered objects, each written once.
- **Test:** `cut_off::a_register_keeps_each_acknowledged_change_of_racing_writers`, and
  `tokens_of_an_older_format_are_carried_over_and_lose_only_what_is_revoked`. Neither can be run without the register. The first
  script passes.
- **Cost:** A reading is a listing and a GET, and a change is two PUTs. See [writing once](../writing-once.md).
