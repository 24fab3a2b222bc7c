# A revoked direct analyst keeps reading (open)

- **Found by:** The project's own list of limits.
- **How it shows:** An analyst who was added by an earlier release, or with `--direct`, reads every table after
  `user revoke`.
- **Cause:** She holds the store's own read-only key.
- **Why rebundle cannot end it:** Her requests go to the store, which decides by her key and the object. No node sees
  them, so one of those two would have to change.

  | Change | Why not |
  |---|---|
  | End the key | That is a call to the store's own user management, which is no part of S3, and which the nodes' keys have no right to |
  | Deny it in the bucket's policy | It needs a right that would let any node open the bucket to anyone. The catalogs and all other direct analysts use the same key |
  | Move the objects | Her key lists and reads the whole bucket |
  | Encrypt them with a key that she lacks | Outside engines could not read them, which is what `--direct` is for |
  | Never give the key out | [Done](../access.md) by default. It cannot take back what an earlier release gave |

  So `user revoke` names the step that the store's operator must take.
- **Test:** `revoking_a_direct_analyst_ends_her_reads`, which is expected to fail.
