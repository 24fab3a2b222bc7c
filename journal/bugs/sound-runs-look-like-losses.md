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

## Ended since

| Refused | What tells it from a loss |
|---|---|
| A fuller export that changes totals, or comes with an edit. A longer one with other column names | It [has the old one's values](../comparing-exports.md) |
| An edit that drops one of two equal, joined exports | The same |
| A partial last bundle whose input had expired, if it keeps all | The output |
| An import of less than a bundle that `--blocks` vouched for | Its censuses |
| An empty `logs__` file beside the shards `w1_logs__` | No share has rows where the whole has none |

**Failed attempt:** To leave a smaller dataset that is read whole to the output. The leeway for times and indexed rows presumes equal counts, so a short
export with one more column gave stale prices.

## Proved

In `imports/incomplete/twins.rs`, each sound case has the bytes and commands of the harmful one. So any rule passes both or neither.

| Sound | Harmful |
|---|---|
| An inner join filters by a whole dataset | It joins an export that lacks a shard, and drops rows |
| A column takes `coalesce(gas, 0)` from a whole dataset | The zeros are those of a lost shard |
| A new arm lowers a `min` of counts | The arm lacks a shard |
| An edit drops an import, and takes its rows from the other | The other lacks a shard |
| A total moves to a smaller dataset | It moves to an export that lacks a shard |
| An empty file has a new prefix | It is another contract's, and hides a gap |
| Two shards have equal rows by chance | One is a copy |
| A sorted export is cut between two equal rows | It began again with its last row |
| A filter leaves out every fifth raw log | The fifth shard is lost |

That proves each kind of refusal necessary, and not every instance of it. These have no twin yet, and stay open: a total of a partial last bundle whose input had expired,
a smaller export that is read whole and changes nothing, a partition that `--only` leaves out, and loads of two chains that skip a number.
