# The upgrade doubted hex words beside a short padding

Found by an independent test of the upgrade, before the release.

**How it showed.** A table of 0.8.0 had `lpad(month, 2, '0')` beside a column of hex words without `0x`. Its readers failed on each word that had only decimal digits.
If the model had been edited since its source was pruned, no refresh ended that.

**Cause.** The [migration](upgraded-table-lacks-padded-digits.md) took every `lpad` for one that may fill a word, and marks all of such a table's unmarked text.

**Fix.** In the default dialect, a length that is written as a number counts only if it is a multiple of 64, as in a new run.

**Test.** `only_a_length_that_may_be_a_words_pads_digits`.

**Cost.** None. Beside a padding that may fill a word, such readers still have to write `'0x' || x`.
