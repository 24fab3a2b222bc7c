# Other refreshes kept one from ending

- **Found by:** An independent test of refresh.
- **How it showed:** Beside a job that followed the chain, a nightly refresh computed a slow table again and again.
- **Cause:** It ended only on a plan with nothing stale.
- **Fix:** A table that it has made whole from three different inputs counts as fresh from then on.
- **Test:** `a_refresh_leaves_a_table_that_it_has_made_from_three_inputs`
