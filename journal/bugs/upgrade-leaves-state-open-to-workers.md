# An upgrade left the state open to workers

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A 0.1.0 cluster of one bucket served without `allow_shared_state`.
- **Cause:** A node only warned of keys that `init` refuses.
- **Fix:** It halts, before it migrates anything. One case still only warns: a single bucket that is already in this
  format, which takes the operator's consent, when that consent is withdrawn. It runs and gives out no keys, as
  `isolation` requires.
- **Test:** `anchors::a_state_halts_without_its_tokens_or_if_unasked_it_is_open_to_other_keys`. It fails with the fix
  switched off.
- **Cost:** Such a cluster needs a step in its upgrade.
