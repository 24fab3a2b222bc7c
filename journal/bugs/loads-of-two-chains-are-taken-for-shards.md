# Loads of two chains are taken for shards (open)

**Found by:** An independent test of the fixes to imports.

**How it showed:** `batch=0/`, `batch=1/` and `batch=3/` each held the next blocks of two chains. They were refused for lack of
`batch=2/`.

**Cause:** Each folder spans all from one chain's blocks to the other's, so they look like an unsorted export.

**Fix:** One was tried and [undone](guesses-about-shards-let-losses-through.md). It accepted a skipped number if every chain went
on across it.

**Test:** `known_issue_loads_of_two_chains_may_skip_a_number`, expected to fail.

**Cost:** None.
