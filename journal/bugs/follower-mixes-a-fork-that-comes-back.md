# A follower mixed forks when the first came back

**Found by:** An independent test of feeds.

**How it showed:** The first fork's file overwrote the second's. It was passed over, and later files were appended to the second fork.

**Cause:** A file with a retracted hash held nothing back.

**Fix:** The follower waits if no file of the source's fork is left, and gives the command that takes the reorg.

**Test:** `a_follower_waits_when_the_first_fork_may_be_back_and_its_hint_takes_that`.

**Cost:** Somebody has to act, since a late copy looks the same.
