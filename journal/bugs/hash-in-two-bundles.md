# A hash in two bundles gives other rows than `query`

This is fixed only for zero hashes.

**Found by:** An independent test of SQL.

**How it showed:** A group, a window and a join keyed only by `tx_hash` ended `done` with other rows than `query` gave. One
table had the zero hash in two bundles, as some extractors give it to system transactions. In another, a fee was booked under
its transaction's hash one block later, in the next bundle.

**Cause:** A column's name is taken as proof that each of its values lies in one bundle.

**Fix:** A hash of zeros, or an empty one, that is all that ties a row to others now fails its bundle, as a null does. Joins are
checked too. It fails even if no other bundle has one, since a bundle cannot know.

**What is left:** Any other hash in two bundles. These ways were weighed, and none was built:

| Option | |
|---|---|
| Require the block beside the hash | Right, but refuses the ordinary join by transaction hash, which must run as it is |
| Check in each bundle | It sees no other bundle. A row without a match looks the same as one whose match is elsewhere |
| Check the sample at submit | Finds only what happens to lie in those few bundles |
| Check all hashes at submit | Right, but reads 32 bytes for each row of every source before the run starts, and must sort them |
| Keep an index of hashes with each table | Right, and the only one that scales. It needs a new kind of stored file, for imports and for every commit |

**Test:** `a_zero_hash_that_is_a_rows_only_tie_fails_its_bundle`. It failed on the code before the fix.
`known_issue_a_hash_in_two_bundles_is_a_group_in_each` shows what is left.

**Cost:** A pass over the keys of each such join. A table with a zero hash needs the block among its keys, or a filter.
