# A dense dataset stood for a sparse one

**Found by:** The oracle, once its judge no longer trusted equal counts.

**How it showed:** An edit moved a table to another dataset, which nothing vouched for, and all its rows went.

**Cause:** A new import stood for an old one if it had that one's counts wherever that had rows.

**Fix:** Before the old one's end, it may add no more blocks than they share.

**Test:** The history `an_edit_moves_from_a_sparse_dataset_to_a_dense_one`.

**Cost:** An export under a new name that fills holes in most of a bundle is compared by its values.

**Left:** An edit may move to another dataset with just the same counts, such as one row in each block. Only the imports' values
tell that from an edit on an equal export, and they are not compared. For the same reason, an edit is refused on a much fuller export of
a source with single rows in scattered blocks. Twenty equal counts, above one or in a row, under the same columns, clear any other.
