# The oracle

## The problem

Each fix to 0.5.0's rules on gaps and repairs brought a new bug. Their tests chose histories by hand,
and the simulator's functions have no rows. So nothing could tell whether a table had lost one.

## The options

| Play histories on | CPU for a seed | Sees |
|---|--:|---|
| A model of the rule | Not built here | The design, and none of the code |
| A cluster, through its commands | 4 s | Everything, in any release |
| The product's import, catalog and scheduler in one process | 0.07 s | All but the servers' handlers, the store and the SQL engine |

The last two share their scripts and their judge. The fast one imports real Parquet files, through the
traits `Destination` and `Buckets`. `--compare` plays both. They differed on 1 seed of 80, because they
named an export's folder differently, and an import records that name.

## What the judge asks

It knows the true chain and none of the product's records. It never predicts a refusal.

A row is **lost** if the bundle had it, whole exports would have kept it, and the bundle lacks it now.
Rows are traced through joins and totals. A loss is excused if the user vouched for the short export.
It is also excused under the [assumptions](../docs/promises.md#assumptions), if the export was short
when the bundle first read it and nothing shows that: no earlier export had more rows, and the table's
count did not fall in a plain hole or with a new source. That happened 193 times in 22,000 seeds.

**Plain work** is a first fill, a run from vouched input, or a rerun or edit on the same whole exports,
on longer ones, or on equal ones under other names. So are their publishes, the undo of the last run, and
a repair whose input is still there. To add or drop an uncounted source is not plain work, nor is an edit
that makes fewer rows where a source is silent. Of those, it only asks that nothing is lost.

## 0.5.0

With the scripts of 15fbb748, 45 of 300 seeds failed on a cluster of 3973e37:

| Broken | Seeds |
|---|--:|
| A run lost rows | 10 |
| A publish lost rows | 1 |
| An import doubled rows | 6 |
| A repair changed rows | 2 |
| A plain run, publish or repair was refused | 22, 3 and 1 |

## What it found in the new rules

In 46,000 seeds. Each kind has a history in `script/named.rs`.

| What happened | Cause |
|---|---|
| A sound import was refused. One that lost a log could pass too | Two files with the same blocks, rows and size were taken for one. Their checksums are now compared |
| A move to an equal export was refused, and one to a short version lost rows | If a run read two versions of an import, only one succeeded the old export |
| A move of both sources to equal exports was refused, and one to a short export lost rows | A source with a row in every block has the counts of any sparse export, and was taken for its successor |

## Wrong guesses

Most failures were the judge's. It forgot that a `redo` has its run's bundles, that a superseded run has no
rows to put back, and that a partial bundle in the middle of a table is a gap. It also blamed the product
where a new import has just the old one's counts and columns, and a short one comes beside it. That
one could be any other new source.

The first scripts reached a loss through a staging table 16 times in 4,000 seeds. A move of its own made that 119.

## What it leaves out

One run works at a time, and runs cross only by a cancel and a resume. So 600 seeds did not notice the
deliberate bug `KeepAnyRows`, which is the simulator's to find. There are no faults, migrations, forks, imports in place,
changes of columns or Python functions. Every export begins at block 0, or is appended.

Tests by hand have found losses that the judge cannot see: an update that is run again from a short export,
and a union that drops an arm. It takes an update's old imports as still read, and traces only the new function.
