# The size of guards and lineage

## The problem

The six rules were to make `catalog-core/src/{guards,lineage}` a quarter smaller than the 12,485 lines of 0.7.0, by `wc -l`. That is 9,364. They had 11,229.

## What was done

Every file was read for logic that is written twice. Nothing was moved elsewhere: the crate's other folders have as many lines as before.

| One piece | Took the place of |
|---|---|
| `Pinned`, a version of a table | Some forty spellings of "load it, list its makers, and read each one's provenance" |
| `Rows`, with a table's history and bases | Four arguments that a dozen functions passed on |
| `RunInput` | Three builders of a run's provenance, holes and proof: the submit's, the open's and the lag guard's |
| `Occupants` | Four readers of what is behind a target's rows |
| `chains::hashes` | Four readers of two chains' hashes |
| `Chain`, inside the fork guards' `Input` | A second copy of its fields, and a second read of its indexes |
| `Demand` | Two optional reasons to compare a bundle, of which only one ever counted |
| `Cache` and `sets.rs` | Nine memos, and a score of folds over sets |

That took out about 630 lines, with no change to any test. The repairs of losses had added about 120 again when this table was counted.

| Lines | 0.7.0 | Before | After | 0.8.0 |
|---|--:|--:|--:|--:|
| Rule 1 | 3,280 | 2,136 | 2,050 | 2,408 |
| Rule 3 | 688 | 1,026 | 991 | 994 |
| Forks and retractions | 2,806 | 2,644 | 2,311 | 2,318 |
| Undo, redo, publish, recipes and staleness | 4,473 | 4,248 | 3,927 | 3,958 |
| Columns, checks, shrinking and staged files | 802 | 811 | 806 | 826 |
| Shared by all | 436 | 364 | 633 | 635 |
| All | 12,485 | 11,229 | 10,718 | 11,139 |

Later repairs of losses added 421: the rule for totals, [lines of censuses](replacing-a-bundle.md#counts-speak-only-along-a-line) and late declarations are most of them.
Each made a rule stricter, and none left code dead.

## What stands in the way

That is 11%, and not a quarter. The estimate had counted on the rules, but they replaced only the first row, and added to the second. Over 4,700 lines answer questions that
no rule touches. `duplicates` finds no six lines twice in either folder. What could still go is behaviour:

| Could go | Lines, about | Price |
|---|--:|---|
| All that follows from a table's not being made again while its input has the same rows: heirs, `followed`, `reconciled`, `as_now`, `moves` | 500 | Each refresh would remake every bundle below a changed import, or store a new provenance for each that it spares. The second is a redesign of refreshes, and the one worth trying |
| The search for a second application of a redo, and for a copy that lacks a change | 500 | Redos and publishes through other tables would all be refused |
| The shrink guard's allowance for retracted rows | 250 | A small table would need `--allow-shrink` after a reorg |
| Upserts that bring a reorg, and lists that only filter | 70 | Both are ordinary work, and have tests |

None was taken, since each trades a refusal of sound work or a slower refresh for a number.
