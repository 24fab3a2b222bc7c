# Counting an import's rows

The guard that this describes has given way to the rule in [Replacing a bundle](replacing-a-bundle.md).

A run replaces whole bundles, so an incomplete input erases rows. 0.5.0 guessed at that from which blocks each source was unsure of, and
walked the tables' histories to do so (commit 3973e37, 1,176 lines). Each fix added a case, and ten reproductions still lost rows: a
`LEFT JOIN` that became a `JOIN`, a lost last shard, a hole that turned a total of 1,000 into 800. All had one cause. Nothing recorded how
much input a bundle was made from.

## The rule

Each bundle of an import now has a census, and each run records which censuses are behind it. A model of one block played a million random
reruns, with joins, unions, totals and updates:

| Where a block is not vouched for | Losses | Plain work refused |
|---|--:|--:|
| It may not be emptied | 22,223 | 30,377 |
| It may not get fewer rows | 12,715 | 42,543 |
| No import's count may fall | 1,141 | 0 |
| Nor may the target's, where an import is new or unsure | 20 | 0 |

The 20 are edited functions whose loss in an already unsure block hides behind a total or other new rows. Exports that were short when first
read are not counted. Both are [assumptions](../docs/concepts/promises.md#assumptions).

## Dropping a source

The first build (commit 39d8640c) counted an import that is no longer read as zero rows. That was wrong. After an update had read prices,
the table's decoder could not run again. Nor could a join whose patched hole had been mended.

| Beside an import that was read before, and is sure | Losses | Harmless reruns refused |
|---|--:|--:|
| No other may go | 20 | 297,391 |
| Any may go, if the target loses no rows | 209 | 278,964 |
| The same, unless it had more rows in the block | 19 | 284,087 |

We took the last (commit 8a1dfd89), and compared counts only where two imports looked like one dataset. That was wrong too. The model never
counts a dropped source's rows as lost. Totals over `a UNION ALL b` fell from 9,000 to 6,000 without `b`, and a table of blocks passed for an
export of logs, since it had fewer rows.

The missing fact was how an import came in. Each now records whether only an update read it, and tables below inherit that.

| An import that is no longer read | Counts as zero |
|---|---|
| The function read it, and the new run is no update | Always |
| An update read it | Beside an import with its column names, one that is unsure of all its blocks, or a rerun's new one |
| The function read it, and the new run is an update | Beside a new import with its column names |

Column names were a guess, and lost rows. [The imports behind each column](column-roles.md) have replaced them in the last two lines.

## Other facts that were missing

| What went wrong | Fact |
|---|---|
| A staging table from before an append vouched, and halved a table | A run records its imports' latest censuses. More rows in a block disprove what vouched for it. Ordering the censuses would have refused a rerun after an import's undo |
| A repeated `--replace` made three shards of four vouch | It vouches only in a bundle where it lowered a count. "Where it changed a file" would still pass a longer short export |
| A filter below a sparse join failed half way | A run whose only source is a table records whose rows it follows from. From the same rows, only the function differs. "From the same table" would pass a rollback to an inner join |
| A reorg that emptied a block was refused | After a block whose hash has changed, the old counts are of another fork. The hashes are read only before a refusal |

## What stays ambiguous

Each pair has the same records. We refuse, and `import --blocks` is the way on.

| Sound | Loses rows |
|---|---|
| A join drops its prices | Totals drop a shard with other columns |
| The first block of a fork has no logs | The new export lacks that block |
| A table filters more, after its sparse inner join has changed | That join had kept the rows in its hole before |

Five more pairs involved updates, and [their columns' imports](column-roles.md) now tell them apart. [The output](surviving-values.md) tells the first pair here apart.
The refusals that we reproduced are [open](bugs/sound-runs-look-like-losses.md).

## Where the facts are kept

| Choice | Other option | Why not |
|---|---|---|
| A version names its censuses by ranges | A census for each version | An append would copy about 2 KB for every bundle |
| A census has a random ID, and is stored in batches before its version | Store it with the import | 20,000 bundles would be one change of 40 MB in the catalog's loop |
| A run records its imports once | Each commit carries its counts | Every commit would pay, and most need no check |
| Each range says how far it is vouched for | Always read the censuses | A rerun on the same or on vouched input now reads none |

A census that a version has named is never deleted, since a table may outlast its import. Until then it is recorded as pending, and the collector
deletes it with its hashes after seven days, as it does an import's uploads. Deleting them at the refusal would miss an import that was cut off.

## Older tables

A migration names each old bundle's census for its mark, which runs had recorded, and follows those marks from run to run. Workers then count
the retained files, newest version first. A census that nobody can count stays absent, which is the explicit unknown. Trusting it would bring
back the losses of [the earlier design](older-sources.md), so it vouches for nothing.

We first took a block that such a run was unsure of for one without rows. But a run of 0.1.0 is unsure of its end bundles wherever it had
written no row by the upgrade, so a hole then erased 1,600 of 8,000 rows. An unknown input may now have had rows in any block that it was not
recorded to lack. The price is that an old sparse table whose input has expired needs `import --blocks` once.
