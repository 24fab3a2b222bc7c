# Trino's `abs` of an `INT256` was unsigned

**Found by:** An independent test of the Trino dialect.

**How it showed:** `abs(a) - abs(b)` was accepted, and failed its bundles below zero.

**Cause:** It was typed as signed, and written as the default dialect's `abs`, which is not.

**Fix:** Its result is made signed.

**Test:** `words_and_bytes_follow_dune`, and `two_trino_models_give_what_one_with_a_with_gives`, which failed on the code before the fix.

**Cost:** A stored `abs` of an `INT256` is now marked `int256`.
