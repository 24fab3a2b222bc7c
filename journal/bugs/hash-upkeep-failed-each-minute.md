# A background index that could not succeed was tried each minute, and filled the store

**Found by:** An independent test of the background checks of hashes, before their release.

**How it showed:** One uploaded file of `txs` was lost, and nobody submitted anything. Each minute, a worker read the 8 million hashes beside it again. Three tries left two segments that no record named.

**Cause:** Any problem but `invalid` was tried again after 60 s, for ever. And stray segments were only looked for after a check that had got some answer.

**Fix:** The pause begins at 10 s, and doubles up to a day. Every upkeep looks for strays, which go once they are a day old.

**Test:** `upkeep_that_keeps_failing_is_tried_ever_more_seldom`. No test waits a day for the strays.

**Cost:** After a long failure, upkeep may rest for as long again. A submit does not wait for that, and does the work itself.
