# A resumed run set the clock back

- **Found by:** An independent test of refresh.
- **How it showed:** A cancelled run with `t <= now()` was resumed after a refresh, and erased the rows that this had added.
- **Cause:** A run was compared with a later refresh only by the versions of tables.
- **Fix:** Where the rows of both depend on `now()`, the earlier time is earlier input. A submit that such a refresh overtakes is checked again, at a new time.
- **Test:** The first two in `refresh::clocks`.
- **Cost:** Such a run cannot be resumed after a refresh, even if its rows would be the same.
