# A submit waited for the background index of a table that it did not read

**Found by:** An independent test of the background checks of hashes, before their release.

**How it showed:** The store answered 503 to reads of `logs`. A run that only grouped `txs` by its hash took 23 s, and under a second on 0.8.0.
On a whole chain it would have waited until all logs were indexed.

**Cause:** Upkeep took the turns of both columns, and kept them until both were indexed and compared.

**Fix:** It indexes each column under that column's turn alone, and takes both only to compare. A submit of newer versions can now come in between, so
upkeep stops once a fact is at least as new as its own versions. Indexing the columns at once, each under its turn, did not help: the inspections of one queued behind the other's.

**Test:** `a_submit_does_not_wait_for_the_upkeep_of_a_table_that_it_does_not_read`.

**Cost:** Upkeep of several columns lists each table's files twice. A submit still waits for a comparison that is under way.
