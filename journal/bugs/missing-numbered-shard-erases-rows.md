# A missing numbered shard erased rows

Found by an independent test of imports. Three of four shards named `-of-00004` were imported, and a run erased a
quarter of the target.

**Cause.** Nothing counted shards, and the others spanned the same blocks.

**Fix.** An import looks in the files' folders for counts, manifests and skipped numbers
([import](../import.md#missing-shards)).

**Test.** `a_hole_in_the_numbers_of_parts_is_refused` and `a_file_that_a_manifest_lists_must_be_there`. The first fails
on 0.2.0.

**Cost.** Each folder is listed. An export that is meant to be incomplete needs `--allow-missing-shards`.
