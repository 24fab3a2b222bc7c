# The page's advice applied an update twice

**Found by:** An independent test of the web page.

**How it showed:** An update failed in one bundle. The page said to run the fixed function on the rest, and then on all
blocks. Every bundle was changed twice.

**Cause:** The advice was the same for every function.

**Fix:** For a failed update that has committed anything, the only command is its rollback. Once it is undone, the page
gives the `run`, until a newer run has taken those blocks. The catalog also [refuses the second
step](mended-update-applied-twice.md).

**Test:** `a_browser_has_a_failed_update_rolled_back_before_it_is_mended`.

**Cost:** None.
