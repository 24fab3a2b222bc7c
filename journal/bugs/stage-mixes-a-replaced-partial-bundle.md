# A stage mixed two versions of a partial bundle

- **Found by:** An independent review of the fixes to projects.
- **How it showed:** After `import --replace` had corrected the newest blocks, a staged model joined them to a table that was made from the old ones, and the publish exited 0.
- **Cause:** Every change to a partial bundle was taken for the growth of its file.
- **Fix:** Only a bundle that has gained blocks is excused, and only if it is still in the [line](../lines-across-a-replace.md) of the rows that were read. A first fix passed every bundle that had grown, also one that was corrected too. A `--replace` now compares a grown bundle's earlier blocks, so an export whose newest file only grows still stops no stage.
- **Test:** `apply::ends::a_partial_bundles_file_may_grow_beside_a_stage_but_not_be_replaced`.
- **Cost:** A `--replace` reads the old and new files of a bundle that has grown.
