# A sparse source that was ahead on the old fork was joined to the new one

**Found by:** An independent review of the fixes for reorgs.

**How it showed:** Its orphans all lay beyond the other source's old end, and the join mixed forks. Conversely, a join was blocked
though both sources had taken a reorg, if the first had the same rows on both forks.

**Cause:** Only blocks in which both had rows raised a doubt, and a renewal that changed no rows left no record.

**Fix:** All rows from the fork on are in doubt. An unchanged renewal is recorded with its end, and counts as taking the other's
next reorg if it is of the same round: it ends nearer the other's new end than its old one. Where both had rows in the orphaned
blocks, it must also have the same `--from-block`.

**Test:** `a_reorg_reaches_a_sparse_source_that_was_ahead`, `a_source_whose_rows_stay_may_take_a_reorg_first` and
`the_overlap_of_an_earlier_round_takes_no_reorg`.

**Cost:** A sparse source without hashes that is appended on the new fork first now waits, as a dense one does. A reorg between
the two extractions of one round is [not seen](forks-that-no-file-shows.md).
