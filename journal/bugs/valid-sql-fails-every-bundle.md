# Valid SQL failed every bundle on a mismatch of types

**Found by:** An independent test of SQL.

**How it showed:** `rank() OVER (...) * 0 <> 1` passed the check and then failed.

**Cause:** The optimiser makes a zero of fewer digits of the product. The other case is [the
`LATERAL`](lateral-takes-type-of-outer-alias.md).

**Fix:** A product or remainder of decimals is cast to its own type.

**Test:** `each_patch_changes_an_answer` runs it with and without `decimal_products`.

**Cost:** None.
