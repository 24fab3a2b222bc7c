# An interrupted upgrade destroyed the bucket's identity

- **Found by:** An independent test of the store.
- **How it showed:** The first upgraded node was killed while it raised the format. Every node then said that the bucket
  held no cluster.
- **Cause:** `identity.json` was overwritten in place.
- **Fix:** The new identity goes into a register first, which stands in if that object is lost. The next takeover writes
  the object again.
- **Test:** `cut_off::an_upgrade_may_be_cut_off_at_any_write`. It was not run without the fix.
- **Cost:** A listing in each takeover.
