# A dense dataset stood for a sparse one

**Found by:** The oracle, once its judge no longer trusted equal counts.

**How it showed:** An edit moved a table to another dataset, which nothing vouched for, and all its rows went.

**Cause:** A new import stood for an old one if it had that one's counts wherever that had rows.

**Fix:** The two imports' [values are compared](../comparing-exports.md).

**Failed attempt:** A limit on the blocks that the new one may add. It passed another dataset with one row in each block, and refused a much
fuller export.

**Test:** The history `an_edit_moves_from_a_sparse_dataset_to_a_dense_one`.
