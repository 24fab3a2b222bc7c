# An address was not found in a list or a map

**Found by:** An independent test of SQL.

**How it showed:** `array_has`, a map's key and `nullif` missed what `=` found.

**Cause:** Only a few searches of binary lists were fitted.

**Fix:** Every search goes through the routine of `=`. Both sides are compared in [one spelling](../spellings.md).

**Test:** `an_address_is_found_in_lists_and_maps`. It failed on the code before the fix.

**Cost:** See [the costs](../spellings.md#costs).
