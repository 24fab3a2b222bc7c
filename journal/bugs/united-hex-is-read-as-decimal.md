# Bare hex was read as decimal after a union

**Found by:** An independent review of fixes.

**How it showed:** After a union with decimal text, and then a group, a `DISTINCT`, a list or a table, `to_uint256` read the hex
arm's `12` as twelve.

**Cause:** The union's column had no kind. Only rows that could be traced to the arm of hex failed.

**Fix:** The column is `bare_hex`, and only rows that can be traced to an arm of decimal text are read as decimal. Exactly 64
decimal digits fail among bare hex too, as they do in text of no kind.

**Test:** `digits_whose_arm_is_unknown_are_not_read_as_decimal`

**Cost:** There, the decimal arm's digits fail too, until the hex arm has `0x`. A `DISTINCT` makes one row of both arms' `12`, so
it has no right reading.
