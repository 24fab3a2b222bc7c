# The independent check

## The problem

The simulator, the oracle and the black box were written beside the code that they judge, and 0.8.0 changed both. None of them had applies or stages. So a
reader who wrote none of the product listed what is promised, recorded what clients send and get back while nodes fail, and held that record against the list.

```sh
.tools/python/bin/python testing/load/promises/run.py target/release/rebundle --seed 7
.tools/python/bin/python testing/load/promises/run.py target/release/rebundle --seed 8 --minio .tools/minio/bin/minio
```

Each runs six loads in turn, on about three cores. It is not in CI, since that takes over half an hour. `--loads` picks some, `--check RECORD` judges a kept record again,
and `--help` has the rest. Take new seeds for each release. On MinIO, an odd seed has one node lose its disk, and an even one restarts all four in turn.

## Method

Two catalogs, two schedulers, three workers and the store are real processes, with a proxy on every link. Clients use only the commands, the HTTP API and pyiceberg. Each call is
noted with the times at which it began and ended. Every row names the runs and the import behind it, and the checkers compute its sums in Python.

| Load | Its users |
|---|---|
| `reruns` | Rerun, update, undo, cancel, publish and read tables of 8 bundles. One bundle is hot, and one table has 40 MB in each. Runs are queued and refused |
| `pages` | The same over 540 bundles, of which over nine in ten come out empty. Ranges end beside the edges of pages, and short ones crowd them with shapes. One user stacks undos |
| `wide` | Submit 24 to 48 runs at once, over files that workers cache, while the source is replaced |
| `pipelines` | Keep joins, totals and windows fresh through appends and reorgs, with refreshes beside reruns, rollbacks, checks, diffs and repairs |
| `projects` | Apply edits, faulty projects, reverts and stages. Take appends and reorgs beside a slow rerun |
| `stages` | Stage, publish and restore, while the active scheduler, the catalog or both are killed within 1.5 s of the command. A reader polls six tables in one query |

| Faults | Are |
|---|---|
| Processes | A node, a slot or everything at once is killed. A node or a slot is paused. Takeovers wait for commits to be on their way |
| Links | Cut, reset or slow. Replies are lost, and requests come late or twice, up to 12 s apart. The catalog's own `faults` |
| Disks | Scratch is full, emptied or old. The store is full, or one MinIO node's disk is empty or old. A partial is cut or deleted |
| Caches | A running worker's files have bits flipped, are cut, zeroed, wiped, put back as they were, or swapped with other bundles' and versions' |

Afterwards every run must end. All nodes are then restarted, the retention passes, and the store must hold the current files and no others.

A load that has not reached its purpose exits 2: `wide` needs runs that were charged under a seventeenth of their source, and `stages` needs reads during a switch.
A record that passes is then forged in up to 30 ways, and the checker must catch each under the right promise.

## What is promised

Findings carry these labels. P1 to P10 are the manual's ten promises, of which the first five are the project's original ones.

| Label | Promise | Checked in |
|---|---|---|
| P1 | A committed bundle has exactly one run's rows | All |
| P2 | No run ends with an unknown commit, and the catalog agrees with it on each job | `reruns`, `pages`, `wide`; the first half in `pipelines` |
| P3 | The newer run or apply wins, and a late request undoes nothing | All |
| P4 | Nothing committed is lost, or committed again | All |
| P5 | A run or apply is accepted whole, or changes nothing | All but `stages` |
| P6 | One query's rows, and a table without blocks is never a mix | `pipelines`, `projects`, `stages` |
| P7 | A refresh leaves fresh rows. Beside a rerun it gives the new blocks, and the rerun exits only once they have its function | `pipelines`, `projects` |
| P8 | No bundle passes a check that it breaks, and a diff counts exactly | `pipelines` |
| P9 | After an apply, each table is what its file gives. A stage leaves production alone | `projects`, `stages` |
| P10 | A switch is of all tables or none, and a restore gives the old rows | `projects`, `stages` |
| A11, A12, I7 | A failing node, disk or store costs only time: sound work is not refused, does not fail, and ends. Nothing panics | All |
| B1, B2, B4 | A job keeps its ID and its outcome | `reruns`, `pages`, `wide`, as are the next six |
| B5, B7, B8 | Runs are ordered as they were sent, keep their sources' versions, and touch no other bundles | |
| B9 to B15, J16 | The guard on shrinking; what `done`, `failed`, `cancel`, `resume` and `close` mean; updates that cross | |
| C1, C2, C6 to C8 | Reads never go back, and see whole bundles, also by a run's tag or the table's location | |
| D1 to D13, F1 to F3 | Undos stack in any order. A publish, drop, import or restore acts once or not at all. `table` names the writers | |
| E1, G1 | Only equal rows count as unchanged. Splits, shared scans and caches change no row | |
| J1 to J3, J11, J12 | Exit codes and counts say what happened | |
| L10 to L12 | Collection takes all that is unused, and nothing else. `verify` finds a lost file | All; the last in `pipelines` |

**Not checked.** Work that is computed twice and committed once. Shares of slots, priorities, pacing, memory bounds and cache hits. An Iceberg reader's tag of a stage, `decode`, dbt and rights. `--using`, `now()`, schema changes, backups,
upgrades and clocks. Unions of chains were tried only without faults. The rig's caches never reach their bound, except by a full disk. Most refusals that `pipelines` excuses are matched by their words.

Nor are these, which the project or the manual also promise:

- Output streams under bounded credits. The largest bundle here has 40 MB, and not 10 million rows.
- No work goes out for a bad run. The check sees only that the run does not exist.
- An import of an Iceberg or Delta table has one snapshot's rows, and nothing is collected while an outside catalog names it.
- A table that fails another's checks is not published over it. Only sound tables are published.
- A function that is not deterministic lands once. Nodes halt on an empty or older store.
- Refreshes that share their work are cancelled one by one. The load cancels only those whose command still waits.

Nothing counts whether a stale worker of a hot bundle did commit last, though workers are paused.

## Results

On c8d73a50, with two minutes of faults in each load, on an overloaded machine.

| Load | Store and seed | Calls | Faults | Reached | Verdict |
|---|---|--:|--:|---|---|
| `reruns` | Stand-in 3301, 3302 | 5,103 | 55 | 263 runs | Held |
| | MinIO 3202, 3203; 3205 for 80 s of lost disks and takeovers | 4,855 | 51 | 241 runs. One node's disk was emptied, and once put back | Held |
| `pages` | Stand-in 3301 | 2,202 | 30 | 22,007 commits, 14 undos | Held |
| | MinIO 3202, 3203 | 1,867 | 29 | 16,189 commits, 12 undos | Held |
| `wide` | Stand-in 3301 | 6,950 | 28 | 251 runs in scans of over 16; cached files spoilt 1,848 times | Held |
| | MinIO 3202 | 3,791 | 24 | 107 and 124 | Held |
| `pipelines` | Stand-in 3301, 3302 | 1,715 | 51 | 47 refreshes | Held |
| | MinIO 3202 | 678 | 13 | 14 refreshes | Held |
| `projects` | Stand-in 3301; 3401 for 200 s of link faults and takeovers | 1,626 | 61 | 41 applies, 14 refreshes beside a rerun | Held |
| | MinIO 3202 | 563 | 21 | 7 applies, 1 such refresh | Held |
| `stages` | Stand-in 3301 | 447 | 38 | 25 switches, with 23 kills and 119 reads during them | **P3 and P9 broken.** No read was a mix |
| | MinIO 3203 | 323 | 24 | 12 switches, with 9 and 69 | Held |

No forgery passed. MinIO 3205 was not forged, and forging `pages` on MinIO 3203 stopped at a crash of the checker, which is mended.

**One promise was broken.** A late copy of the scheduler's request to place a stage dropped the tables that the same apply had built since. The apply had exited 0, and
its publish then found no table. With those requests doubled, 8 of 12 stages lost their tables. Production's rows were not harmed.

## Rules on replacing rows and on a table's ends, by hand

Each case made a table, tried a fix that should lose none of its rows, and compared the rows. Most ran by `run`, `publish` and a stage.

| Tried | Cases | Result |
|---|--:|---|
| A move to an export that lacks a row, a copy, a value, a bundle, or its first or last blocks: for rows, totals, windows, `now()` and Python, in 16 ways | 193 | Rows were lost in one way. A union of both exports, and then the flawed one alone, is free if names vouch for both, since neither is new |
| Pruning, and then fixes, reorgs, restores and rollbacks to a function that reads the import whole | 23 | Nothing lost. A changed model over a pruned import cannot be published from a stage |
| Filters and joins by a later maximum, rank or average, while a source lags | 68 | `run` and `refresh` lost nothing. **`publish` and `publish --stage` lost rows in 30 of their 34** |
| Joins, copies and restores that end sooner or begin later, also in one arm of a union | 140 | **In a union, both publishes lost rows in three scenes that `run` refuses.** A total without blocks took a source that begins later, or a declared successor that ends sooner, where a table with blocks has a gap |
| Unions of two chains through appends and reorgs, against `query` | 26 | 20 were equal, and 2 full joins across the chains were refused. One stage lagged with its production input, as documented. Three stages' publishes were refused, after an append or a reorg, though no row that is due was missing |

The two losses are of one kind. A new table has no rows to keep, so its run passes every guard, and the publish repeats only some of them.

## The simulator's judge

0.8.0 had it accept four new things. This is from reading it, and no mistake was switched on to show a gap.

| It accepts | As strict as the promise? |
|---|---|
| A worker's lookup in place of the catalog's | For P1, yes: each swap's files are still read from the bucket. But a worker's word never expires, so nothing checks that the catalog looks again for a commit that is sent again |
| More active runs, as riders | It checks only the sum of both limits, and not that the extra runs share a scan. No row depends on that |
| A rerun's bundle that is ceded to a refresh | **No.** It believes the planner's own list of reruns. Nothing demands that the bundle gets the rerun's function in the end: a fresh table is judged by its inputs only, and refreshed tables are left out of the last audit. A catch-up may also give the function of a rerun that has stopped |
| A table that a refresh has served three times | **No.** It believes the scheduler's list, counts no rounds, and then checks nothing. P7 still demands input that is no older than the refresh |

It also excuses "the input lacks blocks" after any later version of the source, where its comment says an append. It compares every partition that a written page has, but
does not miss one that the page has dropped. And one test expects a broken promise in seed 105, which is a known issue.

`projects` checks the ceded bundles on real processes, and `pipelines` the age of a refresh's input.

## Wrong guesses

- The HTTP API was expected to list each slot's jobs at `nodes`, as the command does. Runs that share a scan are each charged their part of its bytes, which shows the width more simply.
- Two faults were first reported by the checkers and were theirs. One took a job's early `open` for its last state, once long runs were sampled. The other did not know that a refresh
  which has handed over is cancelled with its heir.
- The first `pages` had few undos that were not refused, since other writers were always at work. One user now has a table nearly to herself.
- With every kind of fault and turn, two minutes held one or two switches. So `stages` is a load of its own, with only short faults.

## After the commit path changed

Someone who had not written the changes ran it again, without the forged records.

| Build | Loads and seeds | Result |
|---|---|---|
| 56294c3c | `reruns` 9101, `pages` 9102 on MinIO, `stages` 9103 | All held |
| c27b6fef | `pipelines` 9104, `reruns` 9105 on MinIO, `pages` 9106, `projects` 9108 | All held |
| c27b6fef | `wide` 9107 | A paused catalog died of SIGHUP, about when the shell that had started the check ended. Nothing else broke, and a repeat in the foreground held |

The late placing and both losses by `publish` no longer repeat. Trials by hand found [an early read that grew old](settling.md), and [totals that lost ranges of blocks](bugs/total-loses-ranges-of-blocks.md).

With those mended, all six loads ran on a test build of 4d5eada0 and the stand-in. `reruns` 9211, `pages` 9266, `wide` 9290, `projects` 9274 and `stages` 9218 held.
**`pipelines` 9244 did not.** It had no wrong row, but three refusals that the checker called needless. The seed does not fix the timing, and held when it was played again.
Without faults a load makes more calls, and 9246 and 9247 showed them all within 200 s each.

| Refusal | Cause | At fault |
|---|---|---|
| A total's source has fewer of an import's rows than the total was made from | The source had followed a reorg, but not the next append. That is excused for a table's own source, and it stopped counting as that once it had a run undone | The product. A refresh failed too, if appends came after both its pins |
| A publish is on an earlier fork, or has fewer rows | The old table was refreshed while the new one was made. The publish would have lost that | The checker. It now allows this only if such a version came after the new table's input was last fresh, and a forgery tests that |

The first fix excused any source whose census had seen the retraction. That fails where the retraction removed a whole bundle, which leaves no census.

The checker had also looked only at the status that was asked for last. So it missed a failed refresh whenever someone had polled it meanwhile, as in 9246. It now judges every failure.

With the fix, 9246 held. 9248 had two more refusals, which the checker now allows only beside their causes. A total was refused while a refresh had yet to fill a gap above it.
And a publish was refused for rows that had moved to a retracted bundle. By its logs, a refresh was half way through the new table, but that was not repeated by hand.

By hand, one kill of the process that checks a function had blocked a refresh. Such a check now gets three tries.

## The release of 0.8.0

Release builds, new seeds and two minutes of faults each, three loads at a time on an overloaded machine. 35a51669 has two fixes more than 220a2e83.
**No record had a lost or wrong row,** and no forgery passed.

| Build | Load | Store and seed | Calls | Faults | Reached | Verdict |
|---|---|---|--:|--:|---|---|
| 220a2e83 | `reruns` | Stand-in 9601, MinIO 9607 | 5,252 | 55 | 277 runs | Held |
| | `pages` | Stand-in 9604 | 2,512 | 32 | 24,419 commits, 14 undos | Held |
| | `wide` | Stand-in 9606 | 13,922 | 31 | 677 runs in scans of over 16 | Held |
| | `pipelines` | MinIO 9602, stand-in 9608 | 1,926 | 38 | 72 refreshes | Held |
| | `projects` | Stand-in 9605 | 1,007 | 26 | 21 applies, 6 refreshes beside a rerun | Held |
| | `stages` | Stand-in 9603 | 412 | 26 | 19 switches, with 10 kills and 118 reads during them | Held |
| | 0.7.0's load of reruns | MinIO 9610 | 2,693 | 23 | 117 runs | Held |
| | 0.7.0's load of pipelines | Stand-in 9611 | 1,138 | 26 | 54 refreshes | **Exit 1**, for two refused publishes |
| 35a51669 | `reruns` | MinIO 9612 | 2,545 | 22 | Only 32 runs | Held |
| | `pages` | MinIO 9617 | 2,222 | 27 | 22,092 commits, 24 undos | Held |
| | `pipelines` | Stand-in 9613, MinIO 9614 | 2,194 | 40 | 86 refreshes | **Exit 1**, for three failed runs |
| | | Stand-in 9618 | 1,583 | 24 | 85 refreshes | Held, by the mended checker |
| | `projects` | MinIO 9616 | 873 | 12 | 15 applies, 1 refresh beside a rerun | Held |
| | `stages` | MinIO 9615 | 489 | 37 | 25 switches, with 23 kills and 179 reads during them | Held |

The failures were the checkers'. None was played again: each was traced in its record.

| Seed | What happened | Change |
|---|---|---|
| 9611 | A refresh gave the old table an append, or a reorg, while the new one was made | None. That older checker lacks the case, and this one's rule allows both |
| 9613, 9614 | Each run was cancelled, a refresh took a reorg into its table, and it was resumed. It failed with nothing committed, as [the manual says](../docs/concepts/refresh.md#refreshes-and-your-commands) | That is allowed if the record has such a reorg and refresh. Both records then hold |
| 9501, on a test build without faults | A publish overtook a submit. The checker still had 0.7.0's words for that refusal | It is allowed only if the record has that publish |

No second reader has checked those two changes. [Two other excuses](changed-tests.md#for-080) were narrowed, and a refresh that has ended must now stay so.

These were tried by hand, on a test build of b33e8710:

| Tried | Result |
|---|---|
| 184 refreshes beside 40 reruns, with 131 cancels, 67 kills of both schedulers and 95 waiting commands | Each cancel ended only its own refresh. The tables below got the fix if one was left, and not otherwise. `runs` lists no refreshes: only the web page and the HTTP API do |
| 86 steps in which a total might lose blocks: by restores, replacements, successors, joins, unions, reorgs and undos, in runs, refreshes, publishes and stages | All as the manual says. In a union, one arm's reorg also excuses the other's loss of those blocks |

A cancel takes two writes. By reading, a takeover between them leaves the shared work going, unless the cancel is repeated. So does a cancel just after a takeover in the middle of a handover. Neither was seen, and that work only makes tables fresh.
