# A computed pattern escaped the checks of constants

**Found by:** An independent test of SQL.

**How it showed:** `regexp_match` with an optional group, built by `||` or read from a column, moved later groups up.

**Cause:** The checks of `regexp_match` and `to_char` saw only bare literals.

**Fix:** They look at the values of each call. A constant is still refused at submit.

**Test:** `a_computed_argument_means_what_a_constant_does`. It failed on the code before the fix.

**Cost:** Each distinct pattern of a batch is compiled once more.
