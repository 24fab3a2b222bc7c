# A successor relied on a log object that a kill had cut off

- **Found by:** An independent test of the store.
- **How it showed:** The catalog was killed while it wrote its log. Its successor worked, and the one after that halted.
- **Cause:** The successor replayed the half-written object, and left it as the only copy.
- **Fix:** A successor flushes all that it replayed into a table before it serves.
- **Test:** `cut_off::a_successor_does_not_depend_on_the_log_that_it_inherits`. It was not run without the fix.
- **Cost:** A log object, a table and a manifest more in each takeover.
- **The script that showed it** looks for a column's name in the log, which is now compressed. It passes once it decompresses the blocks.
