# A decimal that `.df()` had rounded was stored after a cast

**Found by:** A lead from an independent test, reproduced here.

**How it showed:** `pa.Table.from_pandas(df).cast(SCHEMA)` stored other digits for 1.123456789012345678.

**Cause:** Only columns of doubles were searched for the rounded values.

**Fix:** Columns of decimals are searched for what a cast makes of them.

**Test:** `a_rounded_decimal_is_refused_though_the_function_casts_it_back`

**Cost:** A short double, as 1.0 for 0.999999999999999999, still passes after a cast. Refusing it was tried, and refused an exact
1 from `.arrow()`.

**Regression:** An independent review found exact decimals refused that equalled a cast which had overflowed, or dropped the digits in
doubt. Those now pass. So does a frame with a list that has nulls.

**Since 0.8.0** a short one is refused too, also in a function without `SCHEMA`. The case that pinned the excuse is gone: a function that
has `.df()` round a decimal to 1, and gives an exact 1 from elsewhere, is now refused until it drops that `.df()`.
