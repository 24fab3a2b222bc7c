# Retracted rows counted as lost after an edit above

**Found by:** The oracle of refreshes.

**How it showed:** A reorg shortened the chain, and a table then gained a join or lost an arm. The refresh of the table below failed with
"nothing vouches" for the retracted blocks.

**Cause:** The output was compared in all blocks that nothing vouches for, also beyond the chain's new end.

**Fix:** It is not compared where an import that is read again has been retracted, and has no rows now. In a union,
that holds only for that import's own arm, since an independent review lost another's rows without that.

**Test:** `a_source_may_join_itself_after_a_reorg_that_shortens_it`.
