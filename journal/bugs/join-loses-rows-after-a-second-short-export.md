# A join loses rows after a second short export

**Found by:** The oracle, at seed 98002908.

**How it showed:** A table was made from a short export. That was dropped, and imported again under `--blocks` with another shard missing. A join then
lost rows, on real processes too.

**Cause:** The product, since a cluster of 0.7.0 loses the same rows. `t` was a filter of `txs2`, which lacked its second shard. The new `txs2` lacked the first, and
`--blocks` vouched for it, which switched off every check of that import. The edit joined it to a table of `txs`, for which nothing vouched, and was let through with
none of the rows that `t` had had. Which of the guards' guesses passed `txs` was not traced, since all were about to go.

**Fix:** The rule for replacing. A new import with the name of one that goes is a second export, whatever vouches for it, so the bundle must keep every
old row unless `--replaces` is declared.

**Test:** `a_short_export_takes_a_dropped_name_with_blocks_and_is_joined`, in the oracle's `script/named.rs`. It loses rows on 0.7.0.

Seeds 98000303 and 98001979 were [the oracle's own fault](oracle-told-guards-of-other-plans.md).
