# Sound runs are refused as if they lost rows (open)

**Found by:** A review of [the rule's ambiguous cases](../censuses.md#what-stays-ambiguous), a test of repairs, and the oracle.

**How it showed:**

| Refused | Why it cannot simply pass |
|---|---|
| A new filter below a sparse join that has changed. Two bundles of three committed, where 0.5.0 committed all | The join may have become an inner one |
| A filter by a new, unvouched join; a total that moves to another block after an update and an append | A block of the target loses rows |
| A reorg that empties the first block of its fork, or of a bundle | The new export may lack that block |
| A rerun below a join that was rolled back | A source has gone |
| The `redo` of a sparse join whose lost file cannot be repaired | An inner join would pass too, and the file may come back from a backup |
| A partial last bundle whose input had expired: after an append in 0.1.0, or a `--replace` of files without ranges in 0.5.0 | Taking its unsure blocks for empty ones [erased rows](../censuses.md#older-tables) |

**Cause:** To the rule, each looks the same as a loss.

**Fix:** None yet. None loses a row, and the README gives a way on for each. In the last, `import --blocks` helps only if it names the whole
bundle, which is untrue of a source that ends inside it.

**Test:** The other expected failures in `catalog-core/tests/core/erasure/known_issues.rs`, and the last two in
`rebundle/tests/cluster/imports/source_versions.rs`.

**Cost:** None.
