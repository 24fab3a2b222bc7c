# A narrow pattern reached a whole stage

- **Found by:** An independent test of access.
- **How it showed:** An analyst who could write only `pr._*` could rebuild and drop the stage `pr`.
- **Cause:** The right was asked for the stand-in table `pr._`.
- **Fix:** One of her patterns must cover the namespace.
- **Test:** `apply::access::a_stage_needs_a_pattern_that_covers_its_namespace`.
- **Cost:** None.
