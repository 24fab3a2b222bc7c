# Bare hex with an `e` was read as a number with an exponent

**Found by:** An independent test of SQL, as a lead.

**How it showed:** `to_uint256('01e00005')` gave 100000.

**Cause:** Hex digits without `0x` counted as ambiguous only if they began with `00`.

**Fix:** An even run of 8 to 62 hex digits fails if it begins with any zero, or would be read with an exponent.

**Test:** `hex_text_is_read_as_its_number`.

**Cost:** Text such as `12345e18` or `01012024` needs a cast first. `1e18` and `1.2345e22` do not.
