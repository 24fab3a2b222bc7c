# A number padded to 64 digits was read as hex

**Found by:** An independent follow-up of earlier tests' leads.

**How it showed:** `CAST(lpad(CAST(n AS TEXT), 64, '0') AS BIGINT)` turned 18 into 24, in the same model or the next.

**Cause:** Any 64 digits with a leading zero were taken for a word.

**Fix:** Text that SQL has padded from a number fails where its two readings differ, with a hint. A table marks it `padded_digits`.

**Test:** `a_padded_number_is_not_read_as_a_word_of_hex`, and `no_cast_in_the_next_model_reads_digits_in_the_wrong_base`, which failed on the code before the fix.

**Cost:** It fails where it could give the number, so that no function of the default dialect changes its rows, and upgrades need not compute them all again.
