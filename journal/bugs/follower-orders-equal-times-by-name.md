# A follower ordered one second's files by name

**Found by:** An independent test against Amazon S3's documented behaviour.

**How it showed:** A reorg's file lost to the one that it orphaned, and the new fork was appended to the old.

**Cause:** Listings give whole seconds, and names broke the tie.

**Fix:** Equal times decide nothing. It waits, until a later file shares a hash with one, or one is written again.

**Test:** `equal_times_decide_no_fork_but_a_later_file_does`.

**Cost:** Somebody has to act, unless the exporter's files overlap.
