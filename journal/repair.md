# A repair changes files, and never rows or history

## The problem

Up to 0.5.0 a repair was a `redo`: a new run in the table's history, which read its sources as they were by then.
A bundle with two updates took three of them, in order. Each way for that to go wrong got a rule of its own, and about
thirty notes in [`bugs/`](bugs) are about those rules. Four scenes still ended with exit code 0 and wrong rows:

| Scene | Outcome in 0.5.0 |
|---|---|
| Two updates each added a version of one patch | The second version was added twice |
| An update was run twice, on a source that changed between | Two versions of the source were mixed |
| The third repair was typed before the second | An update was skipped |
| Another table had taken a staging table's name | 4 of 2,000 rows were left |

They have one cause. Nothing compared the new rows with the lost ones.

## The options

| Option | Finding |
|---|---|
| More rules about which version each `redo` reads | Each guesses at what a digest can tell. The bundle is still wrong between two commands |
| A `redo` for each run, with a digest at the last | The steps before it have replaced the bundle by the time that it fails |
| One job, which rewrites the list of files in every version | A run records positions in a version's files. New files may be cut or ordered otherwise, so after a takeover it could lose or double rows |
| **One job, and a new version that differs only in files** | Chosen |

Only the first, up to 3973e37, and the last were built.

## The design

A repair names the run whose rows it is to make. The catalog plans it from a snapshot: the runs behind those rows, and
what is left of all that they read. The scheduler adds each run's function, lock, columns and `now()`. Nothing is checked
again, and the plan knows nothing of repairs, so anything else that has to replay a bundle can use it.

A slot begins at the newest step whose input it can read, and runs each step as an ordinary task. So a step is cut and
bounded as its run was. For each source it tries the rows that were read, and then the present ones.
**No choice there has to be right**, since the catalog swaps only on an equal digest. That digest ignores order: a Polars
`group_by` gave equal rows in another order.

The record of the job that staged the old files then names the new ones. References are still counted there, so an undo
puts the new files back, and they are collected when the old ones would have been. The old files go when the version
before the repair expires. The bundle keeps its holder, sequence number and version, and the repair is in no history.
So it needs no rule against a fix, an update or a rollback: it commutes with all of them. If a fix gets there first, the
repair still mends the rows that a rollback of that fix would need.

## What it costs

- A run that had pinned the lost file cannot be resumed past it, and time travel to before the repair still finds the damage.
- Rows can be repaired only while their functions can give them. That rules out `random()`, SQL whose meaning an upgrade
  has changed, and a source that has changed and expired. 0.5.0 called other rows a repair; now the user asks for them.
- Rows of 0.1.0 have no digest until `verify` has read them while they were sound.
- A copy that was published over its source cannot be replayed once that source is purged, since its history goes with it.

## Wrong guesses

- **Two readings would do**: every source as it was, or every one as it is. A join of a source that was lost and imported
  again with one that has changed needs one of each. A step now tries each combination, up to 16.
- **The pinned version is the best to read.** If the source was repaired since, that version lists its lost file. So
  unchanged bundles are read from the present version, and for changed ones the plan names the repaired files.
- **A plain `redo` of each run is always a way on.** An independent test followed the hint, and was stopped half way by the
  guard against applying a function twice. That guard now asks what the redone run rested on. No redo is named if a run lacks a column.
- **The last run to make the rows is the one to replay.** If it only kept another's files, its sources may be gone while that one's are not.
- **All the old rules could go.** Tables keep the repairs of earlier releases in their history, and an upgrade can come
  between two of them. So their ages stay, and so does the refusal to update a bundle that was left half repaired.
