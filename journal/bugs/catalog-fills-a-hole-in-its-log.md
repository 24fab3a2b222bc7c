# A successor filled a hole in its log

- **Found by:** An independent test.
- **How it showed:** One log object was lost. The next catalog served without the writes in it.
- **Cause:** SlateDB finds the log's end by probing, and wrote its fence into the hole.
- **Fix:** A takeover lists the log first, and halts if the sequence numbers on both sides of a hole show a lost write.
- **Test:** `damage::a_log_object_that_is_missing_or_emptied_halts_a_standby_wherever_it_is`. It was not run without the fix.
- **Cost:** A listing in each takeover.
