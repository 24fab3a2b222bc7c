# A uint256 that was labelled a decimal read as negative

Found by an independent test of imports. An unlimited approval in a Substreams file read as -1.

**Cause.** The label `decimal(76, 0)` was believed.

**Fix.** A column with too many digits, or with a negative value from that writer, is refused until `--raw-bytes` names
it. It then reads as words. Nothing in the file tells a uint256 from an int256.

**Test.** `a_word_that_is_labelled_a_decimal_is_not_read_as_one`. It fails on 0.2.0.

**Cost.** Such columns are read at import. Nested ones are not checked.
