# A rollback that was held up took rows that a later restore should have kept

**Found by:** The simulator, in seeds 8055562 and 8055764. The other 99,998 from 8,000,000 on passed at aff6b55.

**How it showed:** A rollback was sent, then a `restore --to` a run after the rollback's own, and the restore was accepted first.
The rollback then emptied bundles, though by the table's history the restore had undone it.

**Cause:** A restore chooses its bundles when it opens. The rollback's were not among them, so nothing put their rows back.

**Fix:** An undo is refused at its open if a newer restore covers it. Sent again, it is the newer one.

**Test:** `an_undo_that_a_later_restore_has_overtaken_is_refused`. It was not run without the fix, but the two seeds were.

**Cost:** One scan of the table's newer runs when an undo opens.
