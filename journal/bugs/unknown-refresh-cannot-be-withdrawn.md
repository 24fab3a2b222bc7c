# A delayed refresh could not be withdrawn

- **Found by:** An independent test of access.
- **How it showed:** `cancel` knew no such refresh, which then arrived and emptied its table.
- **Cause:** It reserved no ID.
- **Fix:** The command reserves one, and the refresh's first plan is refused once that is withdrawn.
- **Test:** `a_refresh_that_was_cancelled_before_it_arrived_starts_nothing`
