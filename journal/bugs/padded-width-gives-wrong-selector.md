# `uint08` gave a wrong selector

**Found by:** An independent test of the clients.

**How it showed:** No call matched, and the run was `done`.

**Cause:** Alloy reads it as `uint8`, but hashes it as written.

**Fix:** A size with a leading zero is refused.

**Test:** `a_size_with_a_leading_zero_gives_no_selector`. It failed on the code before the fix.

**Cost:** None.
