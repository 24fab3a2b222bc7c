# A join loses rows after a second short export

**Found by:** The oracle, at seed 98002908.

**How it showed:** A table was made from a short export. That was dropped, and imported again under `--blocks` with another shard missing. A join then
lost rows, on real processes too.

**Cause:** Not diagnosed.

**Fix:** None was tried.

**Test:** None in the suite: `cargo run -p rebundle-oracle -- replay 98002908` shows it.

Of the same 3,000 seeds, 98000303 and 98001979 lose rows in one process but not on a cluster. Why the two disagree is unknown.
