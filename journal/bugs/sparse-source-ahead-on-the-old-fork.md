# A sparse source that was ahead on the old fork was joined to the new one

The rule that is described here has been replaced by that of [doubts.md](../doubts.md).

**Found by:** An independent review of the fixes for reorgs.

**How it showed:** Its orphans all lay beyond the other source's old end, and the join mixed forks.

**Cause:** Only blocks in which both had rows raised a doubt.

**Fix:** All rows from the fork on are in doubt. A sparse source may still come first: its unchanged renewal is recorded, and
counts if it ends nearer the other's new end than its old one. A first version also let a dense source through with the same
`--from-block`. An independent review showed that this mixes forks if the reorg came between the two extractions, and it was
undone.

**Test:** `a_reorg_reaches_a_sparse_source_that_was_ahead`, `a_sparse_source_may_take_a_reorg_first` and
`the_overlap_of_an_earlier_round_takes_no_reorg`.

**Cost:** A sparse source without hashes that is appended on the new fork first now waits, as a dense one does. A reorg just after
a sparse source's overlap is still [not seen](forks-that-no-file-shows.md).
