# This release's `token` went past an older cluster

- **Found by:** An independent test of the operator's tools.
- **How it showed:** Against running 0.2.0 nodes, `revoke-old` exited 0 and the token went on working. After the
  upgrade, an analyst whom 0.2.0 had since revoked was back.
- **Cause:** It wrote the register, which 0.2.0 never reads, and which wins after the upgrade.
- **Fix:** `token` refuses a state that has not been upgraded.
- **Test:** `users::the_tokens_of_a_cluster_that_is_not_upgraded_yet_are_left_alone`. It failed before the fix.
- **Cost:** None.
