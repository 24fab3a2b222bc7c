# Frozen bundles: record what was pruned, on the import

## The problem

After `declare --keep-from`, only the import knew that it was pruned. A refresh excused every bundle before the block, whatever was wrong with it, and undos and
publishes counted on a refresh that could no longer come. Eight scripts lost or doubled rows that way, or were refused sound work.

## The rule

A bundle is *frozen* if it was made from blocks that have since been pruned from an import which it read directly. Three checks follow from that.

- `guards/frozen.rs` compares the frozen rows with those that an undo, a publish or its restore would put in their place. It refuses absence and earlier input.
- `views/refresh/stranded.rs` finds the bundles that a refresh ought to make and cannot. They block their table. A pruning is tried on a snapshot, and refused if the same
  check finds any in a table of production. So the two cannot disagree.
- `lineage/ends/pruned/functions.rs` finds the frozen bundles that lack the function of a run which claims them, and whose user was not told of the pruning. Both of the others ask it.

## Options

| Question | Option | Finding |
|---|---|---|
| Where is the fact stored? | A block on each reader, in the pruning's transaction | A rerun from another import lifts the freeze bundle by bundle, so each bundle's lineage must be asked anyway. A restore must clear each reader, and an upgrade must find them. It does not say which rows were the last |
| | **The import's last marks and blocks** | Chosen. Any rows can be judged against them: a stage's, a restored table's, or those of a run that spans the pruning. An import that 0.8.0 pruned has no record, so its readers' rows are frozen as they are, with no migration |
| Which staleness stops a pruning? | Any | A lookup of daily prices would stop the daily job |
| | **What would block the table afterwards** | Chosen |
| A joined source ends before the block | Accept, and block the table if that source goes on | Built first, since the source may have ended for good. That was a guess which permits, and a source that only lagged [lost the table its blocks](bugs/pruning-passes-beside-a-lagging-source.md) |
| | **Refuse** | Chosen. `--blocks` on that source is the user's word that it has no rows there |
| An update of bundles that a fix spared, once their blocks are back | Call their function unknown | If the update covered later blocks too, neither choice of `--using` would keep their rows |
| | Rest it on the old function at once | The daily refresh would need that function's sources for good |
| | **Rest it on the old function from the restore on** | Chosen. Their rows stay as the user left them |
| A stopped fix that may be resumed | Refuse every pruning beside it | A cancelled run stays open for days, and would stop the daily job |
| | **Refuse only for bundles made while it was at work** | Chosen. After a late resume, the others block the table |
| The file that reaches across the block | Cut it | That needs a worker, and a new version of the file |
| | **Leave its earlier bundles unread** | Chosen, in a union's arm, in its repair and in the comparison of a reorg |
| A stage over a frozen table | Give it production's frozen bundles | Two tables would share files, which collection does not allow for |
| | **Refuse at once** | Chosen. A plain `apply` keeps them |

These were reasoned, and the chosen ones tested in `cluster/refresh/pruning/` and in the oracle's `prunings`.

## What is still not seen

- A table that 0.8.0 left with outdated rows before the block looks fresh, since the import's marks there are gone. So does a hole in one that skips gaps.
- A reorg behind a table between counts only if its import had reached the pruned block. An older one may have left that table's rows as they were.
- A source that is filled backwards, before its first block, blocks the table afterwards. To refuse that would stop the pruning beside every dataset that begins late.
