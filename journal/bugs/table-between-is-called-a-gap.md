# A table between was taken for a gap in an import

**Found by:** An independent test of daily jobs.

**How it showed:** A total was blocked the day after its decoder moved to an equal export. Another kept retracted rows when a reorg of one import shortened a join, and after a rollback the error named only a sound import.

**Cause:** Heirs were chosen for a whole import, though a table between moves bundle by bundle. A bundle that the table between lacked counted as each import's own loss.

**Fix:** An export with the same columns succeeds another in the bundles that it takes over. A bundle that is gone for all imports, and was retracted from one, is no loss. Otherwise the error names the table between, and `refresh`.

**Tests:** `imports/incomplete/between.rs`.

**Left:** A table below still compares again what a table between has cleared, but for moves and new joins.
