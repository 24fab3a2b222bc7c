# A signed address outlived its analyst's revocation

**Found by:** An independent test of access.

**How it showed:** Under `up`, a revoked analyst read at addresses that she had kept, even an object that was written later.

**Cause:** Catalogs signed with the shared read-only key.

**Fix:** Where the store knows analysts' keys, they sign with hers. An outside store cannot be told. There an address
expires after 5 s by the store's own clock, which its `Date` header gives, and a revocation is answered only after that.

**Test:** `an_address_that_a_local_cluster_has_signed_ends_with_its_analyst`, `an_address_at_an_outside_store_ends_with_its_analyst`.

**Cost:** There `user revoke` takes 7 s. A catalog whose clock is ahead of the store's by about that life passes the bytes on itself.
The keys of a role that an Iceberg reader was given still last 15 minutes, which is the least that STS gives.
