# A stage mixed two versions of a partial bundle

- **Found by:** An independent review of the fixes to projects.
- **How it showed:** After `import --replace` had corrected the newest blocks, a staged model joined them to a table that was made from the old ones, and the publish exited 0.
- **Cause:** Every change to a partial bundle was taken for the growth of its file.
- **Fix:** Only a bundle that has gained blocks is excused. One that has both grown and been corrected still passes, since the catalog has no record that a new file kept the old one's rows. To refuse all of those would stop stages on every export whose newest file grows.
- **Test:** `apply::ends::a_partial_bundles_file_may_grow_beside_a_stage_but_not_be_replaced`.
- **Cost:** None.
