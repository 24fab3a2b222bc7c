# `power(10, 23)` did not equal 10^23

**Found by:** An independent test of SQL, as a lead.

**How it showed:** A 256-bit 10^23 was below `power(10, 23)`, though equal to `1e23`.

**Cause:** 10^23 lies halfway between two doubles, and the C library gives the one that does not print as `1e23`. No other
power of ten up to 10^80 differs.

**Fix:** Ten to a whole power is the double that its literal is.

**Test:** `a_power_of_ten_equals_its_256_bit_number`.

**Cost:** One parse for each row of such a call that is not constant.
