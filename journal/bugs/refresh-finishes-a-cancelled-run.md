# A refresh finished a cancelled run

**Found by:** An independent test of refresh.

**How it showed:** A bad rerun was cancelled half way, past the blocks that the table began with. The next refresh gave its
function the rest, and exited 0.

**Cause:** A run claimed the table once it had written all that older *runs* did. Refreshes had made the rest, and nothing asked
whether the run had finished.

**Fix:** Only a finished run [claims](../claims.md).

**Test:** `a_stopped_run_gets_no_refreshed_blocks_that_it_did_not_write`.

**Cost:** The table is blocked until the run is resumed or rolled back, or `--using` chooses.
