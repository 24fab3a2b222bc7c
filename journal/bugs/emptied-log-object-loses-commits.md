# An emptied log object lost commits

- **Found by:** An independent test.
- **How it showed:** One log object was cut to nothing. The next catalog served without the writes in it.
- **Cause:** An empty object is how SlateDB writes a fence.
- **Fix:** A takeover halts if the sequence numbers on both sides of an empty object show a lost write.
- **Test:** `damage::a_log_object_that_is_missing_or_emptied_halts_a_standby_wherever_it_is`. It was not run without the fix.
- **Cost:** Up to two GETs for each fence that no flush has covered.
