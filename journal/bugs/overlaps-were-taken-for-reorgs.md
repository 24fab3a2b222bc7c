# Any overlapping import was taken for the same reorg

The rule that is described here has been replaced by that of [doubts.md](../doubts.md).

**Found by:** Independent reviews, and an independent test of reorgs.

**How it showed:** A join mixed two forks after a shallower retraction, a compaction or an unchanged overlap in the other source,
or where only the new fork had rows. After an overlap, a sound reorg blocked it.

**Cause:** Nothing recorded whether an import had changed any block. One that overlapped a reorg cleared all of it, and any other
counted as ahead of the next.

**Fix:** An import compares the blocks that come again, by their hashes or else by their rows. Only a change is a reorg. The other
sources' doubt is kept by the block, and cleared by the block.

**Test:** `imports/retractions/joins/`, and `tables_follow_every_reorg_and_join_no_two_forks`. The latter found a fault in a
first version, where an equal hash confirmed all earlier blocks: a source can be patched together from two forks.

**Cost:** Without hashes, one worker reads up to 10,000 replaced blocks again, if another import names the same chain. A source
that reached the new fork by new blocks alone has to repeat its import. Still open: two different reorgs of the same blocks, one
in each source, are the same commands as one reorg in both.

An independent review of the fix found three more cases:

- A change only in `sync_reserve` was missed, since its name looks like a stamp's. Now only an extraction's time, ID or file is passed over:
  `a_reorg_shows_in_a_column_that_is_only_named_like_a_stamp`.
- A source with the same rows on both forks that takes a reorg first has to repeat its import. That [cannot be told](forks-that-no-file-shows.md)
  from an extraction just before the reorg.
- A sparse source that was ahead was [mended later](sparse-source-ahead-on-the-old-fork.md).
