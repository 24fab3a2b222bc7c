# A second reorg hid a fork that had come back

**Found by:** The generated histories of following.

**How it showed:** The follower waited at a fork that had come back. A second reorg then cut that fork's file, and the follower took it on top of the wrong fork, and stopped waiting.

**Cause:** Any later file that disagreed with the first was taken to refute it, though it began after the block in question.

**Fix:** A file refutes it only if it has that block, or a hash of the source's from there on.

**Tests:** Seeds 179 and 243 of `a_followed_source_has_the_true_chain_whatever_its_exporter_does`.

**Cost:** None.
