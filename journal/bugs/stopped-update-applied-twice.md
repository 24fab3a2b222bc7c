# A stopped update was applied twice

**Found by:** An independent test of tables and undo.

**How it showed:** An update stopped part way, and was accepted again on blocks that it had written.

**Cause:** A repeat was refused only if it also covered blocks that were still left.

**Fix:** An update is refused where the basis holds a stopped update with its digest, or any update that is still
unfinished elsewhere.

**Test:** `a_stopped_update_is_applied_to_no_block_twice`. It failed on the earlier logic.

**Cost:** To apply a function twice on purpose after it once stopped, its text must differ.
