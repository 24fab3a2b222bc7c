# Hex text without statistics stayed binary

Found by an independent test of imports. ClickHouse wrote addresses as hex text in a binary column. A filter on one
matched nothing.

**Cause.** Only a footer's bounds were asked what a column holds.

**Fix.** Where they do not tell, the values are read until one does.

**Test.** `hex_text_is_found_whatever_the_statistics_say`. On 0.2.0 it already fails at an earlier case than this one.

**Cost.** Such a column of hex text is read in full at import.
