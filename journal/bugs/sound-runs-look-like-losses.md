# Sound runs are refused as if they lost rows (open)

**Found by:** A review of [the rule's ambiguous cases](../censuses.md#what-stays-ambiguous), a test of repairs, and the oracle.

**How it showed:**

| Refused | Why it cannot simply pass |
|---|---|
| A filter by a new, unvouched inner join, or a new filter beside a sparse one | A block of the target loses rows |
| A column that an unvouched import overwrites, or may overwrite: in an upsert, a `GROUP BY`, Python, or a copy that renames another | A short export would leave nulls or lower totals |
| A rerun that drops a joined import, or follows an update that computed with one of its columns | It may have added a shard |
| A reorg that empties the first block of its fork, or of a bundle | The new export may lack that block |
| A partial last bundle whose input had expired: after an append in 0.1.0, or a `--replace` of files without ranges in 0.5.0 | Taking its unsure blocks for empty ones [erased rows](../censuses.md#older-tables) |

**Cause:** To the rule, each looks the same as a loss.

**Fix:** [The columns' imports](../column-roles.md) ended those of left joins, dropped filters and lost files.
[Comparing values](../surviving-values.md) ended those in which the table keeps them. The rest are
[refused before any change](../output-trials.md). None loses a row, and the README gives a way on for each. In the last, `import --blocks` helps only if it names the whole
bundle, which is untrue of a source that ends inside it.

**Test:** The other expected failures in `catalog-core/tests/core/erasure/known_issues.rs`, and the last in
`rebundle/tests/cluster/imports/source_versions.rs`.

**Cost:** None.
