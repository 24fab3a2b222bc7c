# The upgrade from format 3 took it for one without tokens or consent

**Found by:** A review of the state's code for format 4.

**How it showed:** It was not released. `token` refused a cluster of 0.3.0, and one with a single bucket whose consent had been withdrawn halted.

**Cause:** Both asked whether the bucket had the newest format, and meant format 3.

**Fix:** Each names the format that it needs.

**Test:** `the_tokens_of_a_cluster_that_is_not_upgraded_yet_are_left_alone` and
`a_state_halts_without_its_tokens_or_if_unasked_it_is_open_to_other_keys`.

**Cost:** None.
