# The loss of the newest tokens went unnoticed

- **Found by:** A review of the state's code.
- **How it showed:** With the last seal of the tokens' register gone, the analyst who had been added last was gone, and
  nothing halted.
- **Cause:** That looks just like a write that was cut off.
- **Fix:** Each change leaves its serial, and a hash of the tokens, in the data bucket and the notes. An active node
  halts if one is later than the state's, or if a serial has two hashes, so a further change hides nothing.
- **Test:** `notes::the_loss_of_the_newest_tokens_halts_a_node_until_it_is_accepted` and
  `notes::a_later_change_does_not_hide_that_loss_from_the_active_node`. Both fail with the fix switched off.
  `notes::a_change_that_takes_the_lost_ones_number_does_not_hide_that_loss` fails without the look for two hashes.
- **Cost:** One PUT a change, and a listing at each takeover. The marks are never deleted.
