# Refresh

Every table that is made from another needed its own `run --blocks` each day, in the right order, and again after each fix.
[`refresh`](../docs/concepts/refresh.md) does that. The hard part is that it runs unattended, beside people: a nightly job must never put
yesterday's function back over a fix, nor keep a rollback from undoing a bad one.

## Where a refresh's rows stand

| Option | Why not |
|---|---|
| A `redo` of the last run | It is newer than a fix that was submitted before it. After a year, undoing a function means undoing 365 runs |
| Reopening the recipe's run with more bundles | A run's pins, bundles and outcome are final, and much rests on that |
| A new kind of job | It would need its own admission, guards, splitting, stages and outcomes |

So a refresh starts ordinary runs, *remakes*, that get no entry in their table's history. A bundle keeps its recipe's place in the order, and
an undo finds the remakes of the runs that it undoes. History does not grow by the day, and recipes are worked out from users' runs alone.

Without a place in the order, a remake's commit needs another rule. It lands only if the bundle is as it was planned, and the table's
`turn`, which counts what users' runs have done, is the same. That is coarser than comparing recipes, and costs only another plan.

Updates are replayed as [a repair's](repair.md) are, in one job. A recipe without updates is split and shares scans like its author's run.

## The machine

It is one record: the request, the pinned imports and the runs that it awaits. Each round asks the catalog for a plan of one snapshot. So
there is no queue to recover, and it is done when one snapshot has nothing stale. A remake's ID is a hash of what it is to do, so a new
scheduler attaches to it. Before it fails, it pins once more, since a guard may object only to the old pin.

The [shrink guard](shrink-guard.md) judges the whole table. A day without rows is no sign of a mistake.

Inputs that end at different blocks of one bundle are a gap to a user's run. A refresh ends them together. The end is marked on a task's
files, so scans are shared only between runs that agree on it.

## Retraction

`--from-block` could have been a mask on files, which every reader must apply, and Iceberg readers cannot. So the importer copies the earlier rows of
the few files that reach the block. What is left is an append, with all its checks. The catalog compares the copies' counts with its census.

Guards must forget retracted rows through any number of tables, after their versions have expired. [Censuses](censuses.md) already travel so.
Each counts the retractions that had reached its bundle, which tells a guard those that have come since. Retracted files are remembered by their checksums,
so the next `--append` of the same folder passes them over.

### A union's other arms

At first a table ended with its shortest source, so a reorg of one chain took the other's last rows from their union.

| Option | |
|---|---|
| Block the refresh | The orphaned rows would stay until the source had caught up |
| Let a union reach as far as its longest arm | A source that is merely late would leave blocks that look complete |
| **Keep the blocks that it has, until all arms have been retracted there** | Chosen |

A run records the block up to which it read short sources as empty, and its provenance which imports those were. That was needed three times: to keep the
blocks at the next refresh, to drop them when the last arm goes, and so that the guard on holes takes neither the source's absence for a dropped import,
nor its return for a new one. Where no plan shows the arms, each import counts as one.

## Wrong guesses

The [oracle](oracle.md) has histories of its own for refreshes, whose model knows only users' commands. They showed that:

- Blocks whose function is unknown were missed when only the claimed recipe's inputs had them.
- An undo can leave bundles that no run claims. A refresh now removes them, as it does retracted ones.
- An import beside a refresh made a guard refuse the refresh's older pin.

At first those histories had no reorgs, and a tester found two wrong answers there. After a retraction had emptied a bundle, a fix of all the rest made no claim, so
new blocks got the old function. A run now records which bundles were gone when it opened. And a resumed run put a removed bundle back.

The test of the commit rule's sabotage had passed by luck. The order of runs also protects any bundle that the user's command wrote, so the rule alone matters
only in others, such as one that is not made yet. Some histories now set that up.

Further seeds now have reorgs, a lookup and tables that are read whole. The first 200 showed no wrong row, and one needless refusal.

The [simulator](simulator.md) has a workload of refreshes beside imports and fixes, under all its faults. Its judge of undos rests on the order of runs, so that
workload has none, nor any update. The oracle has those, and kills every node in the middle of some refreshes.

A `restore` of an append could have counted as a retraction. But then a short export in its place would erase rows unguarded. So the user says it, and
`--from-block` reaches as far as the source ever did.

## Speed

`bench/load fresh --seed 311 --appends 8` ran once at its full size: 100 tables of 42,000 bundles beside twelve reruns, on 16 slots. The build was a release one, a little before f5b7d2e7, and
the machine's load was 50 to 100 on 32 cores. Making the tables took 1,475 s. By the logs, the four refreshes took 63, 58, 62 and 108 s from their first run's opening to their last one's end.
Another 17 to 47 s lay between them, for the append, `stale`, new reruns and planning. So the goal of 60 s is missed. The harness gave up on the fourth, before it had
checked rows or printed the times of `stale`.

These are from a debug build, on two or three slots of a busy machine.

| Tables | Bundles of each | Reruns beside them | Slowest append and refresh, s | Slowest `stale`, s |
|---|---|---|---|---|
| 100 | 20 | 0 | 5.6 | 0.06 |
| 3 | 42,000 | 0 | 2.9 | 0.27 |
| 6 | 3,000 | 12 | 11.1 | 0.15 |
