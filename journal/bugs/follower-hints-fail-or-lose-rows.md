# A follower's hints were refused, or lost rows

**Found by:** The generated histories of following.

**How it showed:** An operator who typed them was refused, left a hole, or moved away the only file of a sound block.

**Cause:** A hint named one file though the import needed earlier ones, began after a sibling shard's first new row, or lacked `--replace`. A file that a later reorg had only cut was called an orphan, and a retracted file that was written again was passed over.

**Fix:** Each hint now covers what its import needs. The follower asks to move no file that is only cut, names the later files that it presumes to be orphans, and waits at a retracted file that is the newest.

**Tests:** Seeds 258, 318, 423, 460, 469 and 530 of `a_followed_source_has_the_true_chain_whatever_its_exporter_does`.

**Cost:** None.
