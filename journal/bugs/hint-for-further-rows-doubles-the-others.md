# The hint for further rows doubled the others

**Found by:** An independent test of feeds.

**How it showed:** An overlap had all of a block's logs, of which the source had half. The hinted `--allow-duplicates` doubled those.

**Cause:** One hint served every difference.

**Fix:** That option is offered only if the files have none of the source's rows, and no other hash. If they have all, the hint is `--from-block`.

**Test:** `an_overlap_that_completes_a_block_is_not_offered_duplicates`.

**Cost:** A refusal reads the overlap again.
