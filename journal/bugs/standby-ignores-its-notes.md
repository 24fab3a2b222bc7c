# A standby did not look at its notes

**Found by:** An independent test of restores and upgrades.

**How it showed:** Both buckets went back, and the former standby started first. It served the older tables, and a revoked
analyst for 5 s. The catalog whose notes showed the loss stood by silently, and halted at the next failover.

**Cause:** `anchor.rs` reads the note only in `take_from_holder`.

**Fix:** A node that starts [shows its notes](../restores.md#whose-notes-count) in the data bucket, and the active one holds its
state against them. It also passes its revocations on before it stands by.

**Test:** `a_standby_whose_notes_show_a_loss_halts_the_active_node_and_each_successor`,
`a_revocation_that_only_a_standby_remembers_holds_once_it_has_started` and
`notes_that_the_state_has_halt_nobody_even_if_the_data_bucket_has_gone_back`.

**Cost:** A few more requests at each start. The older state is served until a node with notes has started, and a second more.
