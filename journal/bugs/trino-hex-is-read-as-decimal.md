# Hex from a Trino model was read as decimal by the next

**Found by:** An independent follow-up of earlier tests' leads.

**How it showed:** A default-dialect `CAST` of a stored `to_hex`, `to_base` or `lower(substr(...))` read 0x12 as 12.

**Cause:** Only a few Trino functions said that their text may be a piece of hex, and only as the outermost call.

**Fix:** Each says whether it keeps, pads or cuts digits, at any depth, and one that keeps them passes on what is known of its arguments.

**Test:** `no_cast_in_the_next_model_reads_digits_in_the_wrong_base`. It failed on the code before the fix.

**Cost:** All text fields of a row or a map that one call makes get the same mark, so a cast of a sound one may need `'+' || x`.
