# A Python function's decimals took their type from eight rows

**Found by:** An independent test of the clients.

**How it showed:** A function without `SCHEMA` returned `Decimal(amount) / 10**18` for each row. On mainnet's transfers, its run
was accepted and then failed. With round amounts first, it was refused as depending on where its batches are cut.

**Cause:** Arrow gives each batch's decimals just the digits that they need, and the check kept the first trial's type. It also
compared values that did not fit as text, in which 1.5 and 1.500 differ.

**Fix:** A decimal column whose type changes in the sample gets 38 digits, and the largest scale that was seen. The comparison
ignores a decimal's last zeros.

**Test:** `decimals_that_are_inferred_for_each_batch_get_a_type_that_holds_them_all`. It fails without the fix.

**Cost:** None. A bundle with more decimal places than any in the sample still fails, until the function declares `SCHEMA`. So do
inferred decimals inside a list or struct, or of over 38 digits.
