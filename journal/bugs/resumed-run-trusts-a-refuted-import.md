# A resumed run trusted an import that had proved incomplete

**Found by:** The oracle, with seed 190001254.

**How it showed:** An edit was accepted because `--blocks` vouched for its imports, and was then cancelled. One of them was replaced by an export with more rows. The resume lost old rows.

**Cause:** What vouched for an import was judged once, at the open.

**Fix:** A resume records the bundles in which an import has gained rows among the blocks that were read, other than by a reorg. It is not complete there, so those must keep every old row.

**Tests:** `seeds_that_once_broke_a_promise_keep_it`.

**Cost:** A resume reads the censuses of the bundles that have changed. The run's record has a new field, which is empty for old ones.
