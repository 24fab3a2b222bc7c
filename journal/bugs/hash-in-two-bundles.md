# A hash in two bundles gave other rows than `query`

**Found by:** An independent test of SQL.

**How it showed:** A group, a window and a join keyed only by `tx_hash` ended `done` with other rows than `query` gave. One
table had the zero hash in two bundles, as some extractors give it to system transactions. In another, a fee was booked under
its transaction's hash one block later, in the next bundle.

**Cause:** A column's name was taken as proof that each of its values lies in one bundle.

**Fix:** The submit checks it, against the pinned versions of the whole tables, in a slot process of the scheduler.

1. It reads only the hash columns that the function reads, and sorts a 64-bit fingerprint of each with its bundle, on scratch
   disk if need be. Bytes, and hex text in any case or padding, have one fingerprint. Usually none repeats, and that is all.
2. In the bundles that share a hash, it computes the keys that reach each join, group and window. So a hash that a filter
   leaves out, or that only one side of a join has, refuses nothing. Where that cannot be computed (`random()`, a recursion, an
   error), the first pass decides. A collision of fingerprints can only refuse.

The refusal names the hash and both bundles. The earlier rule that failed any bundle with a zero hash is gone: it missed
`'tx ' || hex(hash)`, and failed sound tables.

| Option | |
|---|---|
| Require the block beside the hash | Right, but refuses the ordinary join by transaction hash, which must run as it is |
| Check in each bundle, or on the sample | It sees no other bundle. A row without a match looks the same as one whose match is elsewhere |
| Check at import | Misses targets, and a hash that two tables have in different bundles |
| Keep an index of hashes with each table | Saves reading the columns, but not the merge. It needs a new kind of stored file, for imports and every commit |
| **Check all hashes at submit** | Chosen |

A key that is written as neither bytes nor hex [skips the first pass](respelt-hash-in-two-bundles.md).

**Test:** `a_hash_that_would_tie_rows_of_two_bundles_is_refused`, and `repeats_are_found_across_scratch_files`.

The check has since [moved to workers, and is recorded](../hash-keys.md).

**Cost, until then:** Each submit and dry run of such a function reads all hashes of its sources on one core, even for one bundle, and nothing is
remembered. That is unmeasured at the size of a whole chain, and will take many minutes there. Past about four billion hashes the
default scratch limit refuses it. A source that changes meanwhile starts the check again. The block among the keys avoids all of it.
