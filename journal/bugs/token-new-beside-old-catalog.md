# `token new` beside an old catalog revived an analyst

- **Found by:** An independent test of the operator's tools.
- **How it showed:** The scheduler was upgraded, and 0.2.0's catalog still ran. After `token new`, an analyst whom that
  catalog revoked was back.
- **Cause:** The scheduler's takeover raised the bucket's format, which is what `token` goes by.
- **Fix:** Only a catalog raises it.
- **Test:** `the_tokens_of_a_cluster_that_is_not_upgraded_yet_are_left_alone`. It fails with the fix switched off.
- **Cost:** None.
