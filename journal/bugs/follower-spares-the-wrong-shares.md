# A follower spared the wrong shards and partitions

**Found by:** The generated histories of following.

**How it showed:** It appended a partition's old orphan, and then waited for good. It also waited at sound files of a reorg.

**Cause:** A partition's file was spared as being ahead, though a later file, since retracted, disagreed with it. A shard was orphaned by its sibling, which was written a moment later. And a file vouched only for older ones that share its hashes.

**Fix:** A file that a later one disagrees with is not spared. A new shard of the winner's own blocks is. A file vouches for newer ones too.

**Tests:** Seeds 264, 390 and 538 of `a_followed_source_has_the_true_chain_whatever_its_exporter_does`.

**Cost:** None.
