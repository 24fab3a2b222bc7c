# A reorg was refused for rows that it kept

**Found by:** The generated histories of following.

**How it showed:** Among shards, a follower waited for good, or its hint was refused.

**Cause:** There were two. One overwritten file made its whole bundle go by sums, which cannot show a readable file's rows among more. And the rows before a reorg were counted twice if a file that an earlier reorg had cut lay beside a later extraction.

**Fix:** Sums decide only in the blocks of files that cannot be read. A file that was cut before is compared by itself.

**Tests:** Seeds 69, 92 and 138 of `a_followed_source_has_the_true_chain_whatever_its_exporter_does`.

**Cost:** The readable files of such a bundle are compared row by row.
