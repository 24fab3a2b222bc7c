# Changes made while the data bucket was full or down could be lost unnoticed

- **Found by:** A review of the state's code.
- **How it showed:** The state was lost or restored before the data bucket had caught up. No node halted, and a token
  that was revoked meanwhile worked again.
- **Cause:** Only the data bucket remembered what the state had held.
- **Fix:** Such a change goes into the node's [notes](../restores.md#a-third-place) before it is reported.
- **Test:** `notes::the_loss_of_a_change_that_the_data_bucket_could_not_mark_halts_the_node` and
  `notes::a_revocation_outlasts_a_restore_of_both_buckets_even_if_the_data_bucket_never_had_it`. Both fail with the fix
  switched off.
- **Cost:** Each change then waits for the node's disk. If that node's notes are lost too, this is [the case without a
  fix](both-buckets-go-back.md). `token revoke-old` keeps no notes itself: the running nodes note it within 10 s.
