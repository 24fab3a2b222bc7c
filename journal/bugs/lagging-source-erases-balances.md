# A refresh moved rows beyond its table's end

- **Found by:** An independent test of the daily job.
- **How it showed:** One of two sources was a day behind. Half of the holders left a table of balances, and the refresh exited 0.
- **Cause:** Stages read all of each source, but the refresh wrote only as far as both went.
- **Fix:** Where such a source has changed in bundles that the table will not have, a refresh is held back, and fails if a block would lose unretracted rows. The catalog judges that from marks and counts. The last stage's partials would not show it for a join of a table to its own total, which has no stages.
- **Tests:** `a_refresh_moves_no_rows_beyond_its_tables_end`.
- **Cost:** While a source lags, changed bundles are counted once more, and a row that leaves for another reason blocks the refresh too.
