# What rows were made from

`publish` must know whether a copy lacks a change to the table that it replaces. `redo` must know whether a source has its own
change already. Both ask which targets lie behind some rows, through any number of other tables.

| Option | |
|---|---|
| Follow each table's present inputs | Built first. An independent test broke it in six ways, all with one cause: the table between no longer has the rows that were read. It was written again, rolled back, purged, or had been published and taken back |
| Keep the records of purged tables, and follow the marks that were read | Exact, but no table's history could ever be deleted, and each question reads all of them |
| Record the ancestry of each input when a run opens | Chosen. It never changes, and goes with the run that made the rows |

An ancestry has one entry for each target, with the marks of the rows that were read, as ranges of blocks.
Imports are left out, so a run on imported sources records nothing. Rows that were read take the place of earlier rows of the same
table behind them, so a daily cycle through a staging table does not grow. Each copy that is published adds one entry.

Two paths may have read one bundle in two states, and the entry then has both marks.

A mark names a run, so the table's own history says what lies behind it. The first design kept the newest version that was read
instead. That refused sound redos and missed others, since [a version does not say whose rows a bundle had](bugs/redo-goes-by-versions.md).

Runs of formats 1 and 2 recorded none. Theirs [follows from the marks that they read](bugs/older-copy-through-a-rewritten-table-drops-a-fix.md).

## Purged tables

A purge takes a table's history, but the records of runs and jobs stay. Each run has an *outline* under its table's ID, outside
what is purged: its place, blocks and function, or what it undid. The upgrade makes them from the runs' records. That is all that format 1 knew of a
run, so the same code presumes what it read: the newest run that stood and had got there. The jobs' records say which of those kept the same rows.

## Paths

An earlier `t` behind a copy is harmless only if every path to it leads through the present `t`.

| Option | |
|---|---|
| Record each table's readers, and search that graph | A staging table that is used twice is one node, which gives paths that no rows took |
| Record the tables that every path leads through | Exact, but a chain of n copies has n² entries, and what 0.3.0 recorded would look as if no path did |
| Record the tables that some path leads *past* | Chosen. Only joins add many, and an empty record means what 0.3.0 assumed. Purged tables are left out |

## Where a function was applied

| Option | |
|---|---|
| Count each function's applications in the ancestry | Earlier releases recorded no count to compare with |
| List runs under their function's digest | Chosen. The upgrade makes the list from the runs' records, which are never deleted |

A redo follows only the tables in that list. Each says by its history which runs lie behind the rows.

## What a copy inherits

Stale marks need the marks of imports, which an ancestry leaves out, and stop at a table that is still a source. So what a published copy
inherits is a record of its own. To derive it from ancestries, every run would have to record its imports' marks at every
depth, and the released record would still have to be read.

## Cost

A copy is refused after a fix even if the table between was run again and kept its rows. A redo of the copy's blocks mends
that. An open that reads a target also writes that target's marks a second time.
