# One history for undo, marks and redo

0.2.0 took a bundle's history to be its last maker. Rollbacks, the two kinds of mark and the command's check of a
redo each guessed the rest in their own way, and independent tests found some thirty histories in which one guessed
wrongly. `catalog-core/src/history.rs` now defines two things, and every rule reads them.

- A run **stands** unless a standing undo covers it. A rollback covers its subject, and a restore all since its subject.
- A bundle's **basis** is its maker, then the run beneath each update, down to a whole write.

## When an undo counts

| Option | Finding |
|---|---|
| From its open, as in 0.2.0 | A cancelled one threw away good rows at the next rollback |
| From its open, unless it is closed with no settled job | The catalog is not told of a cancel, so the same loss is possible for the seven days until the close |
| From its first swap | One whose jobs are all superseded would end `done` and not count. Another undo could then put its run's rows back |
| **From its first settled job, and before that only for its own jobs** | It never stops counting. If it is resumed after a newer undo has passed, its job there fails and says so |

An undo that is cancelled after some jobs has taken effect, and the bundles that it left are marked.

## An undo that cannot be finished

It used to do what it could, exit 1, and go on counting. It is now refused at its open, which works out every bundle's
rows. The alternative for a superseded run, going back to the rows before it, would drop that run without a word.

The check runs in the deciding loop, with its reads batched. Reading ahead on the link would not free the loop sooner,
since a link's requests are handed over in order. A rollback of 42,000 bundles was accepted after 5.0 s and done
19 s later (one try, in the dev profile, on 32 cores at a load of 65). Other runs' commits wait while it is checked.

## Redos and repairs

| Option | Finding |
|---|---|
| A rollback also undoes its subject's redos | A redo may be another user's, or cover other blocks |
| **A redo is in the way of its origin's undo** | Unless the origin was undone before the redo was sent, which is how a run is brought back |
| The same for a repair | Tried first. The repair could not be rolled back, as the file beneath it is lost, so nor could its origin. A repair now goes with its origin |
| No redo ever replaces a newer run's rows | `redo THAT_RUN --blocks` is the documented way out of a stuck rollback |
| **Only with `--blocks`** | The commands that `verify` and the web page print have those, and so carry `--repair` or `--spare-newer` |

My first design refused every redo under a newer run that had yet to write. But an update stops on a damaged file, and
cannot go on until that is repaired. So a repair may go under an update, and counts as no newer than its origin: the
update is then still owed, and marked. An undo orders repairs in the same way, or a fix that it brought back would lose to one.

A source is followed by its name for the stale mark, since that is what the function would read next. A redo follows
the ID. Where the two give different tables, a repair takes the ID and any other redo is refused.

## The simulator

Its oracle inverted undos just as the catalog did, and excused tables that had been published over. It now works out
which runs stand from the promise alone, keeps the runs behind each bundle, and holds `table`'s marks against them after
every write. Three scenarios in ten have a table with stopped updates, repeats, redos and cancelled undos.

On the earlier logic, 70 of the first 1,500 seeds break it: 55 by a missing mark, 5 by an update applied twice, and 10
by an undo's outcome. It has no repairs, inherited inputs or changes of columns that it checks; the catalog's own tests hold those.

Seeds 20,600 to 120,599 then broke none of the promises of undo, marks or updates. One found a
[false refusal by the shrink guard](bugs/sound-run-refused-for-shrinking.md). In six a sound bundle failed, each with a
task that was taken for hung. That was before the worker stopped charging an upload for the gaps between later tasks.
With both mended, seeds 200,000 to 219,999 had no violation.
