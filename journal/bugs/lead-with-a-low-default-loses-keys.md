# A `lead` with a low default lost keys

- **Found by:** An independent review of [an earlier fix](plain-filters-wait-for-a-lagging-source.md), which caused it.
- **How it showed:** While a source lagged, a join with `coalesce(until, -1) < 0` lost keys.
- **Cause:** No upper bound was thought to keep a key's last row.
- **Fix:** A `lead` whose null has been filled counts as a rank too.
- **Test:** `a_lead_with_a_low_default_waits_for_a_lagging_source`.
