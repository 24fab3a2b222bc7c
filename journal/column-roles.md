# The imports behind each column

[The rule on less input](censuses.md) had to guess what an update does. It took an import with the same column names for another export
of the table's source, and any other for an addition. So [totals fell](bugs/updates-lower-totals.md) when the names differed, and
sound updates were refused when they did not.

## What is recorded

A SQL plan gives a function's *flow*: what each column is made from, what decides the rows, and whether a column builds on a source's
column of its name. A total is made from all that decides which rows it counts. Without a plan, anything may come from anywhere.

At its open, a run composes that with the records of the tables that it reads. Each import behind it then has a *role*.

| Part of a role | Without it |
|---|---|
| The columns that it feeds | An update of totals from one of two shards passes |
| How often other values may have taken the place of its own | So does an upsert, since `coalesce(new.n, old.n)` still names the old column |
| By how many paths it is read | A short export passes beside a table of the whole one. And a copy that reads one shard again looks like an edit on the same inputs |
| Whether it shapes the rows | A fix that filters fails after any update |

One comparison of two runs' roles serves updates, reruns, copies and publishes. An import that would have less of a part in a column counts
as dropped, against those that are added to that column. If it is no longer read at all, it counts against all that feed the column.

## Other designs

None of these was built.

| Option | Why not |
|---|---|
| Judge only an update's own flow | It misses the same update in a copy, and the export beside a table |
| Record which tables a copy may have overwritten | A publish gives the name to another table, and the list grows with each |
| Count only columns that are totals | A lookup from a short export leaves nulls where there were values, and `a.n + b.n` has no aggregate |
| Let a rerun give up whatever an update joined | `n + patch.n` and `value * price` have one shape |

## The price

Sound work that needs `import --blocks` where nothing vouches:

- A Python update with a second source, and a rerun after it.
- An update that overwrites a column from another dataset, and a rerun after one that computed with it.
- A rerun of a table that an earlier release had updated from another import.

A function may still move a column from one of its table's imports to another, without reading either once more. That import was short when
the bundle first read it, which is [an assumption](../docs/promises.md#assumptions).

## Wrong guesses

The keys of an inner join first counted for the side that was selected, so `prices JOIN t USING (key)` would have overwritten the key.
They now count for neither. The migration gave the block column a role, and each older table then seemed to have lost a column.
