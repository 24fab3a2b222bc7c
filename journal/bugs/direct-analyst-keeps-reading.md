# A revoked direct analyst keeps reading

This has no fix in rebundle.

**Found by:** The project's own list of limits.

**How it shows:** An analyst who was added by an earlier release, or with `--direct`, reads every table after `user revoke`.

**Cause:** She holds the store's own read-only key, and S3 has no call that ends it. [Other analysts](../access.md) no longer get that key.

**Test:** `revoking_a_direct_analyst_ends_her_reads`, expected to fail.
