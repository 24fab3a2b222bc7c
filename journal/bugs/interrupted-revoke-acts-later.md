# An interrupted `user revoke` took effect later

- **Found by:** A review of the state's code.
- **How it showed:** The command failed, and the analyst went on working. Her token ended whenever a node next started.
- **Cause:** The revocation went to the data bucket before the state, and a node that starts believes the data bucket.
- **Fix:** The state's write decides. The data bucket follows before the answer, and the state keeps a reminder until a
  node has seen it there.
- **Test:** `notes::a_revocation_that_the_state_did_not_take_has_no_effect_later`. It fails with the fix switched off.
- **Cost:** One more write of the tokens after each revocation.
