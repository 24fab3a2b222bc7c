# An earlier refresh set the clock back

- **Found by:** An independent test of refresh.
- **How it showed:** During a long refresh, a later one added rows to a table with `t <= now()`. After a fix to its source, the long one made it again, and erased them.
- **Cause:** Every pass had the time at which its refresh was accepted.
- **Fix:** A pass takes the latest `now()` behind its table's rows, if that is later. It never passes the scheduler's clock, so a wrong time does not spread to new bundles.
- **Test:** `an_earlier_refresh_does_not_take_rows_back_to_its_own_time`.
