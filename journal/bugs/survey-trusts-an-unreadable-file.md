# The survey trusted a file that was away, or waited for it for ever

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A file that was missing at the upgrade counted as having no holes, and erased rows once it was
  back. One that the store answered with 503 for good blocked its whole source.
- **Cause:** The survey assumed that no run could ever read the first, and took the second for an outage.
- **Fix:** A file that cannot be read while the store answers vouches for nothing.
- **Test:** `a_file_that_is_away_at_the_upgrade_vouches_for_nothing_until_it_is_back`. The 503 was tried only with the first
  reproduction. The test fails with the fix switched off.
- **Cost:** Its blocks are unsure until it can be read.
