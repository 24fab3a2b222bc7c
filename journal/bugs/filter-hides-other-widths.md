# A filter hid addresses of other widths

**Found by:** An independent test of shared scans and filters.

**How it showed:** A join by `hex(address)` over addresses of 21 or 19 bytes skipped every bundle.

**Cause:** Such bytes have no key, but their hex can spell the same number as an address or a word.

**Fix:** A row group with only addresses and words has its keys under a new tag. A test through `hex` believes only that tag.

**Test:** `the_hex_of_an_address_of_another_width_is_found`. The same loss showed on a cluster before the fix.

**Cost:** A test of `hex` of a binary column gains nothing from the filters that 0.8.0 wrote. Other tests do, and no filter is built again.
