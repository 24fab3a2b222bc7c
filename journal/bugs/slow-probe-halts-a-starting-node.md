# One slow PUT halted a starting node

- **How it showed:** A scheduler halted at its start on four-node MinIO, saying that a stale conditional PUT had passed.
- **Cause:** The probe overwrote its own object. MinIO can lose an object whose overwrite is cut off, and then accepts any
  condition on it. More widely, each check of the store halted on one answer.
- **Fix:** No probe overwrites: the stale version is another object's. A flaw halts only if it shows again in 30 fresh probes, and
  a refusal only on its fourth time. Thirty, because a store with two pools loses only some races.
- **Test:** `no_single_odd_answer_halts_a_node`, which failed before the fix.
