# The hint to retract a gap erased later blocks

**Found by:** An independent test of daily jobs.

**How it showed:** A blocked refresh advised `--from-block` for any gap. That took every later block too, without a word.

**Cause:** The hint did not depend on where the gap was.

**Fix:** It is given only from an import's end, and names that block. An import says how many rows and which blocks it has retracted.

**Tests:** `a_retraction_is_advised_only_from_the_sources_end`.

**What failed:** To advise a run with `--skip-gaps` for other gaps. A bundle that the table has keeps its earlier recipe, so the refresh stays blocked until the blocks are imported.

**Cost:** None.
