# An analyst's file in a copied folder drove the original

- **Found by:** An independent test of the operator's tools.
- **How it showed:** `up` ran on a folder and on its copy. A `drop` with the file in the copy dropped the original's
  table.
- **Cause:** Only `cluster.json` was held against its folder.
- **Fix:** Any file in an `up` folder that names a local cluster must name the one that runs there.
- **Test:** `a_copy_of_the_folder_does_not_reach_the_original`. It failed before the fix.
- **Cost:** A file for another local cluster has to lie outside. Such a file [needed another fix](outside-file-reaches-a-copy.md).
