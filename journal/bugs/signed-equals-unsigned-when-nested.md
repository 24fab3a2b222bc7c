# -1 equalled the greatest unsigned number inside a list

**Found by:** An independent test of SQL.

**How it showed:** Lists and structs of words were compared by their bytes.

**Cause:** Signs were checked only for order, and several searches were not checked at all.

**Fix:** Any test of equality or search in which signed words would meet others inside a list or a struct is refused.

**Test:** `a_word_keeps_its_value_and_its_sign`. It failed on the code before the fix.

**Cost:** None.
