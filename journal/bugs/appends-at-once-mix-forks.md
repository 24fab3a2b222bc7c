# Two appends at once mixed forks

**Found by:** An independent review of the follower, before its release.

**How it showed:** Two imports without block hashes were appended to at the same moment, from two forks. Their join lost the last blocks, with exit 0.

**Cause:** Each compared its shared columns with a snapshot that lacked the other's new blocks.

**Fix:** The commit sends the request back to be checked again if an import that was behind has gained any of the blocks. That also holds for the quiet blocks of a reorg.

**Tests:** `two_appends_at_once_are_compared_as_if_one_came_first`.

**Cost:** The later of two such imports is checked twice.
