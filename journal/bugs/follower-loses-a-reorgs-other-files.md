# A follower lost a reorg's other files

**Found by:** An independent test of feeds.

**How it showed:** Of a reorg's shards, or of two ranges that landed out of order, only the last stayed.

**Cause:** The winner orphaned all older files, and was imported alone.

**Fix:** It spares those that may be of its fork, and [all go in one import](../choosing-files.md).

**Test:** `a_reorgs_shards_may_land_a_look_apart`, `a_reorgs_ranges_may_land_in_any_order`.

**Cost:** A reorg waits until its files reach the source's last one.

**The finder's script** still faults. Its two sources share one cluster, and have the same hashes from block 198 on but other ones at block 95, which no chain can have.
An import now refuses to follow blocks that another has retracted, so the second follower waits. `a_reorgs_shards_and_ranges_are_followed_beside_each_other` plays both shapes in one cluster, on one true chain.
