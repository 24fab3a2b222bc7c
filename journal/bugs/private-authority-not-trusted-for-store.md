# A private authority was not trusted for the store

- **Found by:** An independent test of the operator's tools.
- **How it showed:** `init` waited for ever for a store whose certificate `--ca-certificate` had signed.
- **Cause:** The store's client was never given the authority.
- **Fix:** Nodes, slots, `init` and commands give it.
- **Test:** `users::an_analyst_reads_through_a_catalog_whose_authority_is_private` covers the client. Only the script
  that first showed it covers `init`, and nothing covers slots.
- **Cost:** None.
