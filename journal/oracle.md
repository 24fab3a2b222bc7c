# The oracle

Its judge and excuses are replaced by [one of the stated rules](oracle-of-the-rules.md).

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

A row is **lost** if the bundle had it and lacks it now, and whole exports would have kept it or its source is no longer read.
Rows are traced through joins and totals. A loss is excused if the user vouched for the short export, and that source has not gained rows there since.
It is also excused under the [assumptions](../docs/concepts/promises.md#assumptions), if the export was short
when the bundle first read it and nothing shows that: no earlier export had more rows, and the table's
count did not fall in a plain hole or with a new source. That happened 406 times in 48,000 seeds.

**Plain work** is a first fill, a run from vouched input, or a rerun or edit on the same whole exports,
on longer ones, or on equal ones under other names. So are their publishes, the undo of the last run, and
a repair whose input is still there, an edit on the very rows that were read before, and a rerun that leaves out an update's import with other columns. To add or drop an uncounted source is not plain work, nor is an edit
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

In 46,000 seeds. Each kind has a history in `script/named.rs`, as do those of the next section.

| What happened | Cause |
|---|---|
| A sound import was refused. One that lost a log could pass too | Two files with the same blocks, rows and size were taken for one. Their checksums are now compared |
| A move to an equal export was refused, and one to a short version lost rows | If a run read two versions of an import, only one succeeded the old export |
| A move of both sources to equal exports was refused, and one to a short export lost rows | A source with a row in every block has the counts of any sparse export, and was taken for its successor |

## A stricter judge

Tests by hand found six losses and two refusals that the oracle missed. Its scripts had no partitions, late files or updates that overwrite values.
Its judge took an update's old imports as still read, and a dropped source as meant. Each now has a named history, which fails on 1af094af.

100,000 seeds never held on these rules. Batches were stopped at each fix, and those counts are estimates from their CPU time.

| Seeds | Code | Failed | Verdict |
|---|---|---|---|
| 3,000 from 0 | Before 72c6590b | 176 | A lone `w1_` part vouched. Fixed |
| | | 2798 | A rerun was refused, though it read an equal export of its patch. Fixed |
| | | 294 | The judge's: an import with a former one's counts is that one, and no new source. Corrected |
| About 22,000 from 3,000 | Before de01773d | 23646 | A join dropped a total under a block without input. Fixed |
| | | 24306 | A short export had a dropped source's counts by chance. Fixed |
| About 3,000 from 1,000,000 | Before de01773d | None | |
| About 8,000 from 2,000,000 | Before de01773d | 2003511 | As 23646, over an old hole. Fixed |
| About 15,000 from 4,000,000 | Before ce3ac358 | 4004850 | A table of blocks passed for an export of a patch. Fixed |
| 14,000 from 5,000,000 | ce3ac358 without 0655297e | None | |
| 48,000 from 6,000,000 | ce3ac358 | 6016245 | The judge's: the new export was whole, and equal to the fuller of two versions that had been read |
| | | 6024846 | The judge's: a look-alike stood for the export that gave way, and it asked for one for another too |
| | | 6029767 | A short export took the place of an import that the function still read through a table. Fixed |
| | | 6046474 | The judge's: its only sign against a new export was the fall of another source in that block, which `--replace` had vouched for. That is no sign while the function itself still reads that source |
| 100,000 from 9,000,000 | 706d649e | 9032500, 9042219, 9050951, 9099359 | `--blocks` had vouched for a hole, a table between kept it, and the import then filled it. A new join dropped rows there, since only unsure blocks had their output compared. Fixed |
| | | 9081479 | A short export had the counts of a dropped, sparse source with the same columns. So it did not count as new, though it had many more rows. Fixed |
| | | 9019258, 9095327 | The repair of an update read the table that had since taken its table's name, where it should have made those rows again. Fixed |
| | | 9072221, 9097114 | The judge's: an append without rows or ranges cannot show that a source goes on beyond its `--blocks` |
| | | 9087240 | The judge's: two imports of one dataset gave way to one, and it let that one follow both. To drop a source is not plain work |
| | Near a028ef1e | 20000830 | An appended file had the bytes of an earlier one, so it was passed over, and with it the longer range in its name. Fixed |
| Over 5,000 from 31,000,000 | 6b72af4f | 31001409, 31001880, 31001998, 31002444 | The judge's: the user had vouched for a short new export, and an unchanged source beside it was blamed. The last was not read, and holds with that correction |
| | | 31002016 | A rerun dropped a source. It holds since 6a8f45ef |
| | | 31003560, 31003635, 31003772, 31005032 | A rerun dropped one side of a lookup. They hold on 71be36ff |
| | | 31004924 | A union was refused after a patch. It holds on 71be36ff |
| 106,000 from 40,000,000 | Near 71be36ff | 40003268, 40009870, 40029542, 40043709, 40079923, 40098945 | Open loss: a rerun leaves out an import, and another with its counts passes for its export. A rerun from an equal export of a patch (seed 2798) has the same records. 40009870 fits least, as the other has a hole |
| | | 40066795, 40073030 | Open loss: a rerun leaves out an import that gave a total's keys and no values, which the rule takes for a filter |
| | | 40031728, 40091016 | Open loss: an update joins an export with a hole too short to be unsure, which an earlier update had read |
| | | 40005373 | Open loss: `--blocks` vouched for a short export, and still does through a table after that import was dropped |
| | | 40012308 | Open: an append's one file was known and passed over, so its missing part went unsaid. The source lost nothing |
| | | 40004082, 40004863, 40009949, 40013807, 40016559, 40036508, 40040751, 40050686, 40067072, 40067445, 40070554, 40077718, 40082254, 40086720, 40089821, 40095728, 40100456, 40102461 | Open refusal, as is 23001321: the same imports change places by way of another table, which looks like an update that moves a column |
| | | 40009716, 40022145, 40037180, 40048743, 40075512, 40083413 | Open refusal: an edit makes fewer rows while it moves to a longer export |
| | | 40006136, 40007177, 40061267, 40084381, 40090129, 40094132 | Open refusal: a new function of two imports, where the table had read other exports of them |

Of that last batch's 42 failures, 11 lose rows. Their verdicts come from reading each shortest history. Cluster tests with real SQL confirm the first, third, fifth and sixth kinds.

Shards without a key were also refused as copies if their number came before their range. That is fixed, unless no word calls them parts.

## After values were compared

With [the comparison of values](surviving-values.md), all of those 42 seeds hold, three of them by a change to the judge.

| Seeds | Code | Failed | Verdict |
|---|---|---|---|
| 30,000 from 50,000,000, and 50,000 from 51,000,000 | 39c73b24 | 50024386, 51021412 | [Losses](surviving-values.md#wrong-guesses). Fixed |
| | | 50006222 | The submit refused a run that changes no row. Fixed |
| | | 51022289 | Open refusal: an append of empty files under other names |
| 100,000 from 52,000,000 | e8f9016c | 52020954 | A rerun dropped a source beside a new one that only shapes the rows. Fixed |
| | | 52072913, 52073861, 52083330, 52087640 | Refusals. Fixed |
| | | 52084507, 52084979 | Open refusals: a repeated rollback, and a longer sparse export |
| Part of 100,000 from 53,000,000 | 02e443ff | 53008615, 53012035 | A loss: a dense import stood for a sparse one. Fixed |
| | | 53033368, 53048767 | Open refusals: a filter while a join is dropped, and a longer sparse export |
| 100,000 from 54,000,000 | 21689609 | 54011404 | Open refusal: an edit while one of two equal exports is dropped. No seed lost rows, but for 628 swaps that the assumptions excuse |

The judge has lost two excuses. An update could join any import that its table had been made from. And an update in a copy was not judged as one.

It also asks less in these cases. No one else has read them.

| It no longer | Because |
|---|---|
| Calls plain a change of rows by an update that reads one of several imports again | `v + c` and `v + (c - v)` have the same dependencies. And a join to a quiet block of another dataset has the counts of one to a hole. The SQL or the imports' values would differ, but no record has those |
| Calls plain a second read that drops a total where its import is silent (51021412) | A quiet stretch and a hole are the same files |
| Calls plain a bundle that an uncounted export had reached without a row (50007057) | An export that ends before it is the same files |
| Finds a loss if the table still has every row. Beside totals, the index does not count (40043709, 51014106, 51041165) | Two functions gave equal values by chance |
| Blames a dropped import that gave nothing, or whose row one that is still read has too (51000351, 51019132, 53038935) | The function left that row out. To drop an import that gave nothing is plain work |
| Blames fewer rows on the right side of a `LEFT JOIN` (52056920) | Their number does not depend on it |
| Finds a change applied twice through a lookup's first source (52021702) | A lookup keeps none of those values |

## After plans showed more

The judge again demands an update that adds an import's rows or values to a table, or keeps all its rows, unless an earlier run has thinned that table.
Of the seven cases above, that narrows the first. The second and third are the same files either way, and the other four correct the judge.
The excused swaps stay: each export was short when its bundle first read it, and no count shows that. There were 110 in the first batch below.

The flows now say where sources meet, which they never had. Batches that a fix stopped are estimated from their CPU time.

| Seeds | Code | Failed | Verdict |
|---|---|---|---|
| Earlier ones | | 52084979, 53033368, 53048767, 54011404 | The open refusals above. Fixed |
| 20,000 from 60,000,000 | Near b69076a2 | None | Its worker still compared values where the real one counts them |
| About 30,000 from 62,000,000 | 8e3f425f | 62010694, 62027842 | An import that had only enriched a table could not add to it. Fixed |
| | | 62034274 | A loss: another dataset had an import's counts and stood for it, so its short export passed for an addition. Fixed |
| 20,000 from 64,000,000 | 5925d19a | 64005927 | Open refusal: an edit makes fewer rows while it drops one of two equal, joined exports |
| About 28,000 from 71,000,000 | 31e59bdd | 71001702 | Open refusal of a plain run, for a block that nothing vouches for. Not examined |

So 100,000 seeds have not held on these rules.

## The judge's excuses, taken back

| Excuse | Now |
|---|---|
| An export was short when the bundle first read it | Only if the bundle had read one that lacks as much of that block. Adding a `LEFT JOIN` and then editing reaches every function of it |
| A new import has the old one's counts | It must have the lost row too |
| Another source's fall was vouched for | Only for a row that nothing read has any more, and whose every source lacks it by the user's word. No function could keep that |
| `--replace` vouches for a whole bundle | Only from the first block that changed to the last |
| An import without a key keeps its counts | It must keep its rows |
| To add a source is never plain work | It is, if the sources are whole and without silences, and the rows stay |
| A source is dropped beside vouched input | Kept: one who means that sends the same function |
| A smaller export with ranges in its names may be refused | Kept: one partition of a fuller export has the same files |
| The table still has every row; a dropped import gave nothing; a lookup keeps no values of its first source | Kept: no row is lost, and no change doubled |

10,000 seeds then showed [a loss](bugs/dense-dataset-stands-for-a-sparse-one.md) in 7, of which one is open, and
[a refusal](bugs/new-extraction-with-fewer-shards-is-refused.md) in 14. The first excuse covered 61 swaps. Only a named history has nulls.

With both fixed, about 26,000 seeds from 80,000,000 ran before the disk filled:

| Failed | Verdict |
|---|---|
| 80006595, 80013740 | A loss: an edit moved to another dataset with the same counts. [Fixed](comparing-exports.md) |
| 80007997 | A loss: a very sparse import without a key lost one partition's file, and gained another's. [Fixed](bugs/another-share-makes-up-for-a-small-file.md) |
| 80007057 | The judge's. The row came only from an import that lacks it now by the user's word, and it blamed the unchanged, short one beside that. The whole export of a filtered table has that one's bytes. It excuses just this again |

With exports compared, the driver also makes the real check of chains:

| Failed | Verdict |
|---|---|
| 91001281 | A new refusal: partitions by contract gave way to numbered shards of another extraction. Fixed |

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

## Applies and stages

Most of an apply is in the scheduler's server, which the driver in one process replaces. So these histories run on real processes, as those of reorgs do, and are few.
A seed edits six models that read each other, and mixes applies, selections, races, failures, runs by hand, imports, refreshes, stages, publishes and restores. Half of the commands
meet a kill of the scheduler or the catalog, or have a request held back until a later move. The model predicts every row of production and of each stage, each diff, and each
refusal, and a reader polls through every switch.
