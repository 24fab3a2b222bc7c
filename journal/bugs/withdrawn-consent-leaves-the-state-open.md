# Consent to a shared state was asked for once

**Found by:** An independent test of the operator's tools.

**How it showed:** A cluster on one bucket was started without `allow_shared_state`. It only warned.

**Cause:** Only a cluster that had never had the consent halted.

**Fix:** A node on one bucket halts if its settings say nothing, as when it lacks its `[state_store]` after a move. With
`allow_shared_state = false` it still only warns, and adds no analyst. Halting on that too was tried and taken back, since such a
cluster is meant to run.

**Test:** `a_state_halts_without_its_tokens_or_if_unasked_it_is_open_to_other_keys`.

**Cost:** A cluster that has run with the warning needs the setting.
