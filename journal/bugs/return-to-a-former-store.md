# Notes for each address let an older store be served

**Found by:** An independent test of the fixes to restores.

**How it showed:** A cluster's address changed and changed back, or it was restored onto the store of an earlier trial, or it
returned to a store that it had left. Older tables and revoked tokens were then served with no halt. A full disk for the
notes hid them too.

**Cause:** The fix for [a tried backup](tried-backup-halts-the-original.md) gave each address its own notes, and guessed from
signatures in the bucket which of them held. It also rewrote notes at each start, and did without any if that failed.

**Fix:** That fix is undone. A node has one folder of notes for its cluster and role, at any address and under any names.
0.3.0's folder is only read.

**Test:** `a_return_to_the_store_that_a_cluster_has_left_halts_and_revives_no_token`, which was an expected failure before.
The full disk has only the finder's script.

**Cost:** A trial that shares the original's notes halts it.
