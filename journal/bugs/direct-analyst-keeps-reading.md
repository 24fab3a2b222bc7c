# A revoked direct analyst kept reading

- **Found by:** The project's own list of limits.
- **How it shows:** An analyst who was added by an earlier release, or with `--direct`, reads every table after
  `user revoke`.
- **Cause:** She holds the store's own read-only key.
- **Why rebundle cannot end it on an outside store:** Her requests go to the store, which decides by her key and the object. No node sees
  them, so one of those two would have to change.

  | Change | Why not |
  |---|---|
  | End the key | That is a call to the store's own user management, which is no part of S3, and which the nodes' keys have no right to |
  | Deny it in the bucket's policy | It needs a right that would let any node open the bucket to anyone. The catalogs and all other direct analysts use the same key |
  | Move the objects | Her key lists and reads the whole bucket |
  | Encrypt them with a key that she lacks | Outside engines could not read them, which is what `--direct` is for |
  | Never give the key out | [Done](../access.md) by default. It cannot take back what an earlier release gave |

- **Fix:** The stand-in that `up` runs reads the cluster's tokens as a catalog does, so there each direct analyst has keys of
  her own. Pushing keys to the store would have made a second record to keep right through restores. For a shared key,
  `user revoke` ends the token, tries the key, and exits 1 unless the store refuses it. It used to warn and exit 0.
- **Tests:** `revoking_a_direct_analyst_of_a_local_cluster_ends_her_reads_and_no_others` and
  `revoking_an_analyst_who_has_the_stores_shared_key_ends_her_token_and_fails`.
