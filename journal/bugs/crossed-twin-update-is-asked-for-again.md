# An update that its twin had crossed was asked for again

**Found by:** An independent test of tables' history.

**How it showed:** An update was cancelled, submitted again, and then resumed. It failed, saying that the rows lacked its
change. To run it again, as told, applied it twice.

**Cause:** The message did not compare the two functions.

**Fix:** It does, in either order, and says that the change is there.

**Test:** `an_update_that_its_twin_has_crossed_is_not_asked_for_again`. It failed without the fix.

**Cost:** None.
