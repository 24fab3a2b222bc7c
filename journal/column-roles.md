# The imports behind each column

The guard that this describes has given way to the rule in [Replacing a bundle](replacing-a-bundle.md).

[The rule on less input](censuses.md) had to guess what an update does. It took an import with the same column names for another export
of the table's source, and any other for an addition. So [totals fell](bugs/updates-lower-totals.md) when the names differed, and
sound updates were refused when they did not.

This is the design of 1d8bb01c, in which roles decided. Now they only say [which values to compare](surviving-values.md).

## What is recorded

A SQL plan gives a function's *flow*: what each column is made from, what decides the rows, and whether a column builds on a source's
column of its name. A total is made from all that decides which rows it counts. Without a plan, anything may come from anywhere.

At its open, a run composes that with the records of the tables that it reads. Each import behind it then has a *role*.

| Part of a role | Without it |
|---|---|
| The columns that it feeds | An update of totals from one of two shards passes |
| How often other values may have taken the place of its own | So does an upsert, since `coalesce(new.n, old.n)` still names the old column |
| By how many paths it is read | A short export passes beside a table of the whole one. And a copy that reads one shard again looks like an edit on the same inputs |
| Whether it shapes the rows | A fix that filters fails after any update, or beside any sparse `LEFT JOIN` |
| How many runs lie between | One update adds a column from a short export, and the next moves it over the total |
| Whether a run has taken out some of its values | One update deletes rows or clears a column, and the next fills them from a short export |
| The columns in which it only has a say | A short table of keys between two joins leaves nulls. A count over a `LEFT JOIN` falls |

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

One thing stays an [assumption](../docs/concepts/promises.md#assumptions). An edit, or Python, may take a column from another of the imports that
the bundle has read. And arithmetic is taken at its word, so `total + (new - total)` counts as an addition. That is a known issue:
the flow of `value - value * fee` is the same, and a rule against both would refuse plain updates.

Ranges in names did not vouch for a short export with the old one's columns, but did once it had one more: totals of 92,000 became 66,000.
An import's record now has a Bloom filter of its column names, 32 bytes. Names do not vouch where it takes a fuller import's place and either
has all of the other's columns. To doubt names for any columns would refuse each move from raw logs to a decoded dataset, so a rename still passes.

## Wrong guesses

An independent test found six losses in the first build (7d3e6459). Four of them 0.5.0 had refused, by the column names.

| What we had trusted | Now |
|---|---|
| The same inputs need no check | Not if a further run moves one into another's column |
| Each update can be judged alone | A column remembers that it was thinned or cleared |
| A join's keys give no values, and an inner join's belong to neither side | They have a say in the joined columns, and belong to the side that is selected |
| A function of one table cannot swap imports | Python may, unless each of them feeds every column already |

The trace is now closed by construction: a column that a plan reads, and that was followed nowhere, has a say in every output.
The oracle's functions have flows that are written by hand, so only the cluster tests check the trace.

The migration gave the block column a role, and each older table then seemed to have lost a column. What repeats a total's rows first counted
among its values, and the guard on chains then took a joined chain for a giver.

To let a join drop its prices, a dropped import counted only in its own columns (99fdfe27). The oracle lost rows in 2 of 2,000 new seeds,
each time by a join whose sides feed different columns. Only an import that fed no column may go now.

After that, 1,500 new seeds lost no row. One (23001321) had plain work refused, and is open: a join with its sides exchanged replaces the
table by way of another, which looks like an update that moves a column.
