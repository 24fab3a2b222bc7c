# A quoted zero made text of a `CASE`

**Found by:** An independent test of the clients.

**How it showed:** `max(CASE WHEN ok THEN gas ELSE '0' END)` gave 9 above 10.

**Cause:** DataFusion makes text of a number beside text, in `CASE` and `UNION`.

**Fix:** That is refused, unless one branch is a constant that is no number, such as `'none'`.

**Test:** `an_implied_cast_that_would_change_a_value_is_refused`. It failed on the code before the fix.

**Cost:** None.
