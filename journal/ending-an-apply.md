# What ends an apply, and what a stage owns

## The problem

An independent test of projects got exit 0 from `apply` with an old function's rows in five ways. In each, the apply had taken a sign for the fact: a run
that was done, a count of superseded jobs, a set of column names, or a name that nothing had moved.

## The table is looked at

Once a model's run is done, the scheduler reads its table's claims, as it does before the work. Each must be that run's or a later user's, and none may lie outside the
file's `--blocks`. A table that a later run shares stays in the apply's plans, which then give a ceded bundle its function.

| Option | Why not |
|---|---|
| Require that all recipes are plain runs of the file, as for `unchanged` | That is false while any user's run is open on the table, such as the earlier apply that a revert races |
| Judge it in every plan | A plan cannot tell a later rollback or publish from a fault, since both bring older runs |
| Let a model's run end the claims outside its `--blocks` | A new kind of claim, which every undo would have to know. The manual already sends a narrower `--blocks` to a stage, at the same cost |

## Columns change places in the schema

Files are read by field ID, so a new order is one more schema and no rewrite. That also mends tables of 0.8.0 without a run. The schema names the run whose order it is, and an
undo goes back to the last such run that stands.

Readers must become stale, though no row has changed. Each input therefore records the last version in which its table was reordered. Comparing the schemas
would have needed no record, but fails once a replaced table is purged. The price is that all readers are computed again, also those that use no `*`.

To refuse a new order, as a removed column is refused, would have been simplest. It lost because a column added in the middle of a `SELECT` is an everyday edit.

## One number for each name

A switch used to fence its names at the last number given out, as a plain publish must, which has none. That took in later applies. It now writes its own, and is refused below a name's. A later
run that was checked against the replaced table is checked again at its open. A switch with nothing to do raises only its stage's number. If it raised production's too, a job
that repeats an old `publish --stage` would supersede the applies at work, and change nothing itself.

## Imports that move during an apply

A model is submitted on the latest imports, and only after a refusal on those that its inputs were made from. The other order was considered. It fails more often beside a follower,
whose refresh has often given the table later rows, and it could not use the check that the acceptance has made already.

## A stage owns the names in its record

While it is unpublished no other table can take one of them, and no apply adds one that is taken. So the name proves whose a table is. Recording IDs would have
cost a write to the stage's record at each model's open, and a migration, for the same answer.

A stage must not mix two versions of an import, and must not need the right to refresh production either. So only the mix is refused, and not a stale input.
To stage the stale input too would have put tables in a review that its change never touched.
