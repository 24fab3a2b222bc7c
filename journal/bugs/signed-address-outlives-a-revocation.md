# A signed address outlived its analyst's revocation

**Found by:** An independent test of access.

**How it showed:** Under `up`, a revoked analyst read at addresses that she had kept, even an object that was written later.

**Cause:** Catalogs signed with the shared read-only key.

**Fix:** Where the store knows analysts' keys, they sign with hers. An outside store cannot be told, so there an address still
lasts two minutes.

**Test:** `an_address_that_a_local_cluster_has_signed_ends_with_its_analyst`.

**Cost:** None.
