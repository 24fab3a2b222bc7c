# Stages

## The problem

While one fix reached ten tables, a reader saw them disagree for the whole backfill, and for 5 s with eleven scripted copies and publishes. A pull request's job could not
ask for a diff without the right to overwrite production.

## How a staged function finds its inputs

`dex/c.sql` says `FROM dex.b`. In the stage that must be `pr.dex__b`, after a publish `dex.b`, and after a restore `pr.dex__b` again. Fifteen places in the lineage ask
"which table would this input be now?", and all went by the name first.

| Option | Why not |
|---|---|
| Rewrite the SQL's names | The published recipe would differ from the file, and a Python `SOURCE` can be computed |
| Record the staged name in the recipe | Right until the stage's name is used again. Production would then read a pull request's table |
| Pass the reader to all fifteen | A published reader and a staged one are the same table at different times, so they would also need the stage's state |
| **Mark the input as staged**, and follow its ID while that table is in an unpublished stage under the name's alias | Chosen. One function changes, and no record is rewritten at a switch |

The converse was a surprise. A table that is made in production from a *published* table must not follow it back into the stage at a restore, as it follows any renamed table.

## A changed staged table is built anew

Rerunning it in place would keep unchanged bundles below it. But then the guards weigh a second push against the first: a column cannot go, and nine tenths of the rows
cannot either. Those questions are for the publish, against production. So it is dropped, with all below it in the stage. The price is the same as the first push's.

## A publish beside a follower

If the stage only caught up and then switched, a refresh of production could get ahead each time, and the publish would either starve or take a table back. So refreshes of
those tables wait, by the mechanism that lets a user's submit pass them. The publish notes their versions once they are at rest, *then* catches up, and the commit requires
those versions. A pass that was being checked when the hold began can still slip in. The commit is then outdated, and it all begins again. The hold lasts through those tries, so each refresh can cause that only with the passes of one plan.

A stage's own plans ignore holds. Two publishes that each read a table which the other holds would otherwise wait for ever.

The commit is the ordinary publish of each table, in a transaction on top of the catalog's, which is dropped if any refuses. So each table's log, retention and succession are as ever.

## The diff

It is an ordinary `--diff` run of `SELECT shared columns FROM staged` into production's table, which is durable and spread over the workers with no new task. It reads the staged table once
more than a comparison of stored digests would. That is the first thing to try if diffs prove slow.

## Late and doubled requests

The independent check doubled the scheduler's requests to the catalog, and 8 of 12 stages lost their tables after `apply --stage` had exited 0. A placing drops
whatever its apply does not keep, and was refused only if a *later* command had come. So its own copy dropped what the apply had since built.

Going through every request of an apply found four more of the kind:

| Copy | Did |
|---|---|
| Of a placing, after `drop --stage` | Brought the stage back, without tables |
| Of a placing that was refused, or whose apply was cancelled while it had no answer | Dropped tables after the apply had ended |
| Of a switch that a guard had refused, or that was outdated and then cancelled | Published after the user was told that nothing had changed |
| Of a switch that was just being committed | Failed in the guards, which no longer found the staged tables. The user was told of a refusal |

The fence and the seat of a plain apply only ever raise a number, and users' own requests have receipts.

| Option | Why not |
|---|---|
| Refuse a placing with the stage's own number | Mends the first case alone, and a retry after a lost reply needs the first answer |
| Keep each stage's last answer | A later command can replace it before the retry arrives, and a drop deletes it |
| The receipts of the users' API | They are written after the act, so a takeover in between leaves "unknown", which a switch cannot end with |
| **Record each answer in the transaction that acts**, under the command's number | Chosen. It is how a run's open is answered |

A switch that is outdated begins again, so its attempts are numbered. The guards that read rows now hand their objection to the loop, which answers from its record first.
An apply that is cancelled still waits for the answer to its placing.

## The time of a switch

The aim is 2 s for the switch of 100 tables of 144,000 bundles. The commit reads no bundle: with 100 tables of 100 bundles, no other user's change waited over 0.17 s for the catalog.
The whole command takes longer, since its guards first look up every file, and for a publish have workers read each.

They listed those files by making a record for every bundle, empty ones too, and took memory credit for all. A scan can now pass over the cells that name no file. It was measured with 16 tables guarded
at once in the place of 4, which cannot matter in the first row, with `bench/run projects --cases switch`, in test builds on 8 busy cores:

| Tables, and the bundles and files of each | Publish before | After | Restore before | After |
|---|---|---|---|---|
| 4, of 144,000 and 10 | 1.07 s, 1.08 s | 0.31 s, 0.25 s | 0.31 s, 0.24 s | 0.16 s, 0.16 s |
| 100, of 100 and 100 | 3.60 s, 3.54 s | 3.65 s, 3.38 s | 1.16 s, 1.13 s | 1.06 s, 1.38 s |

So more tables at once gain nothing on a near store, and it stays at 4. 100 tables of 144,000 bundles were not run, since building them twice takes about half an hour. By these figures the whole command
misses 2 s there. What stands in the way is the 0.35 ms for each file, while refreshes of those tables wait. Checking the files before the hold begins, and then only the new ones, would shorten that wait.
