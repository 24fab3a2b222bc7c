# A follower missed a file that was replaced within a second

**Found by:** The generated histories of following.

**How it showed:** A fork came back, and the follower kept the orphan without a word.

**Cause:** On a file system with whole seconds, the new file had the old one's name, size, time and inode.

**Fix:** Each look reads again the local files of the last look's latest second, if their times are whole seconds.

**Tests:** Seed 489 of `a_followed_source_has_the_true_chain_whatever_its_exporter_does`.

**Cost:** Those files' hashes are read at each look.
