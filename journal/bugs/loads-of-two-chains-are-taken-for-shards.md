# Loads of two chains were taken for shards

**Found by:** An independent test of the fixes to imports.

**How it showed:** `batch=0/`, `batch=1/` and `batch=3/` each held the next blocks of two chains. They were refused for lack of
`batch=2/`.

**Cause:** Each folder was taken to span all from one chain's blocks to the other's, so they looked like an unsorted export.

**Fix:** A folder spans only what its files of each name do. Where that still overlaps, a skipped number is accepted if every
chain goes on in one load where it stopped in another. It is not enough that each is sorted, since one chain's blocks can
hide the other's gap.

**Test:** `loads_of_two_chains_may_skip_a_number_but_not_blocks`. It fails without the fix.

**Cost:** The block and chain columns are read once more before such a refusal. Chains that overlap are still refused if one
sets in after a skipped number, or stops before it. A lost load would look the same:
`known_issue_a_chain_may_begin_after_a_number_that_its_loads_skip`.
