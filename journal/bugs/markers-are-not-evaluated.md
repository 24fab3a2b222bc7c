# A prepared interpreter met a pin for another Python

- **Found by:** The fix for [ignored pins](pinned-version-is-ignored.md), which left it open.
- **How it showed:** A function that pinned `numpy<1` for this Python and `numpy>=1` for another ran with numpy 2.
- **Cause:** Any one of a package's lines with markers had to hold.
- **Fix:** `pep508_rs` evaluates each marker against what the interpreter reports.
- **Test:** `mistakes_are_refused_at_submit_and_leave_nothing`, and before the fix a test that was expected to fail.
- **Cost:** A marker may have 500 characters.
