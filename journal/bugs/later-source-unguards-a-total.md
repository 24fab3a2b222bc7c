# A source that began later left a total's early blocks unguarded

**Found by:** An independent test of the losses that the journal had left open.

**How it showed:** A total counted all of `logs`, with a `LEFT JOIN` to prices that begin later. After a `restore` took the blocks before that from `logs`, a refresh halved the total and exited 0.

**Cause:** A total was taken to be made from the blocks that all its sources have.

**Fix:** Each old source is also compared with the new ones that have one of its imports, or a declared replacement.

**Tests:** `a_total_keeps_the_blocks_of_each_source_though_another_begins_later`.

**Cost:** A total over an inner join needs `--allow-shrink` when a source loses blocks that the other never had.
