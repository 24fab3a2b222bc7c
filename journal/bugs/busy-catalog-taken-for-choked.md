# A busy catalog was taken for a choked one, and small runs waited

**Found by** `bench/settling.py reruns`, whose worst small run had risen from 6.9 s in 0.8.0 to 8.6. Its counts of each second showed 15 full requests in flight with a window of 3, and 26 with one of 9 once the readings were mended.

**Cause.** A reply reported one queue, for the catalog's limit and for its loop together. So a busy loop seemed to have turns, and [requests left by the clock](../every-turn.md), up to 4 s ahead of their replies.
They piled up in the loop, and each request of a small run waited behind them.

**Fix.** A reply reports the two apart. Only the limit's queue measures turns, and while the loop has a queue of over 250 ms the window alone counts.

**Test.** `a_busy_catalog_is_not_taken_for_a_choked_one_and_a_small_run_waits_behind_few_requests`. In virtual time its worst small run went from 8.3 s to 6.3.
With real processes on four crowded cores, single runs beside choked reruns gave 11.9 s before both this and [the fix of readings](unchanged-reruns-read-files-twice.md), 8.8 with that alone, and 10.0 with both. That is within their noise.

**Wrong guess:** that a full backlog makes a small run commit in rounds of eight jobs. Slots idle then, so in virtual time all its bundles were leased at once.

**Cost.** None was seen. It does not explain the 10.1 s at full size, where the catalog's cores were mostly idle.
