# A `restore` kept a reorg that was sent twice

**Found by:** An independent test of histories.

**How it showed:** It exited 0, and changed no row.

**Cause:** Each repeat made a version.

**Fix:** A repeat of the retraction that made the present version makes none.

**Tests:** `one_restore_undoes_a_reorg_that_was_sent_twice`.

**Cost:** None.
